// Datagrams from one process to another, through memory that both can write. Neither end trusts
// that memory or waits for the other: whatever happens to it, datagrams are only lost or refused.
#pragma once

#include <array>
#include <atomic>
#include <optional>
#include <string_view>

#include "clock/time.h"

namespace lastin {

// Empty when all zero.
struct DatagramRing {
  static constexpr std::size_t kBytes = 8'064;

  // Each counts bytes since the start.
  alignas(64) std::atomic<std::uint64_t> written;
  alignas(64) std::atomic<std::uint64_t> read;
  alignas(64) std::array<char, kBytes> bytes;
};

class DatagramWriter {
 public:
  explicit DatagramWriter(DatagramRing& ring) : ring_(ring) {}

  // False if there is no room.
  bool write(std::string_view datagram);
  // When the reader was told of the last one. It is noted afterwards, so that a writer which is
  // stopped on the way cannot make the reader seem slow.
  void stamp(LocalTime told);

 private:
  DatagramRing& ring_;
  std::uint64_t written_ = 0;
  std::uint64_t read_ = 0;  // As last seen.
  std::uint64_t last_start_ = 0;
  std::uint64_t last_checksum_ = 0;
};

class DatagramReader {
 public:
  using Buffer = std::array<char, DatagramRing::kBytes>;
  struct Read {
    std::string_view bytes;
    std::optional<LocalTime> stamp;  // Empty if the writer has yet to note it.
  };

  explicit DatagramReader(DatagramRing& ring) : ring_(ring) {}

  void prefetch() const;
  // Makes next() give what has been written so far, and no more.
  void catch_up() { written_ = ring_.written.load(std::memory_order_acquire); }
  // Whether the next one has a stamp, and that is earlier.
  [[nodiscard]] bool next_is_before(LocalTime time) const;
  // The result points into `buffer`.
  std::optional<Read> next(Buffer& buffer);

 private:
  DatagramRing& ring_;
  std::uint64_t read_ = 0;
  std::uint64_t written_ = 0;
};

}  // namespace lastin
