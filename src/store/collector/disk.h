// A collector's disk, as an ordered map of byte strings with transactions. One thread at a time.
// It may give back damaged keys and values without a word; store/collector/archive.h checks them.
#pragma once

#include <cstdint>
#include <optional>
#include <stdexcept>
#include <string>
#include <string_view>
#include <vector>

namespace lastin {

// Any call may throw this, for instance when the disk is full. Roll back and try again later.
class DiskFailure : public std::runtime_error {
  using runtime_error::runtime_error;
};

// The engine's own structure is damaged, so that trying again will not help.
class DiskCorrupt : public DiskFailure {
  using DiskFailure::DiskFailure;
};

// How a failure's text begins if the file is there and may be whole, but a read of it has failed.
inline constexpr std::string_view kCannotRead = "cannot read ";

struct Row {
  std::string key;
  std::string value;
};

class Disk {
 public:
  enum class Access : std::uint8_t { read, write };

  virtual ~Disk() = default;

  // One that was opened to read may show no later commits until this is called. Gives whether that
  // has changed what it shows.
  virtual bool refresh() { return false; }

  // Reads see this object's own uncommitted writes.
  virtual std::optional<std::string> get(std::string_view key) = 0;
  // The last row in [from, end).
  virtual std::optional<Row> last(std::string_view from, std::string_view end) = 0;
  virtual std::vector<Row> scan(std::string_view from, std::string_view end) = 0;
  virtual std::uint64_t size_bytes() = 0;

  virtual void put(std::string_view key, std::string_view value) = 0;
  virtual void erase(std::string_view from, std::string_view end) = 0;
  // Makes the writes so far durable, all or none. Other readers do not see them before.
  virtual void commit() = 0;
  virtual void roll_back() noexcept = 0;
  // Between transactions: gives back the space that it does not need, if it can.
  virtual void shrink() {}
};

}  // namespace lastin
