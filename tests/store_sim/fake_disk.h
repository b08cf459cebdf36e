// A Disk in memory that loses unsynced writes, and can fill up, rot, or lose power during a sync.
#pragma once

#include <map>
#include <random>

#include "store/collector/disk.h"

namespace lastin::store_sim {

// Not a DiskFailure: the process is gone, and nothing in it may carry on.
struct PowerCut {};

class FakeDisk : public Disk {
 public:
  using Rows = std::map<std::string, std::string, std::less<>>;
  enum class Cut : std::uint8_t { none, before_sync, after_sync };

  bool full = false;
  Cut cut = Cut::none;  // What the next commit meets.

  std::optional<std::string> get(std::string_view key) override {
    const auto found = rows_.find(key);
    return found == rows_.end() ? std::nullopt : std::optional(found->second);
  }
  std::optional<Row> last(std::string_view from, std::string_view end) override {
    auto found = rows_.lower_bound(end);
    if (found == rows_.begin() || (--found)->first < from) return std::nullopt;
    return Row{found->first, found->second};
  }
  std::vector<Row> scan(std::string_view from, std::string_view end) override {
    std::vector<Row> found;
    for (auto row = rows_.lower_bound(from); row != rows_.end() && row->first < end; ++row) {
      found.push_back({row->first, row->second});
    }
    return found;
  }
  std::uint64_t size_bytes() override {
    std::uint64_t bytes = 0;
    for (const auto& [key, value] : rows_) bytes += key.size() + value.size();
    return bytes;
  }

  void put(std::string_view key, std::string_view value) override {
    synced_.try_emplace(std::string(key), get(key));
    rows_[std::string(key)] = value;
  }
  void erase(std::string_view from, std::string_view end) override {
    for (Row& row : scan(from, end)) {
      rows_.erase(row.key);
      synced_.try_emplace(row.key, std::move(row.value));
    }
  }
  void commit() override {
    if (full) throw DiskFailure("the disk is full");
    if (cut != Cut::before_sync) synced_.clear();
    if (cut != Cut::none) throw PowerCut{};
  }
  void roll_back() noexcept override {
    for (auto& [key, value] : synced_) {
      if (value) {
        rows_[key] = std::move(*value);
      } else {
        rows_.erase(key);
      }
    }
    synced_.clear();
  }

  [[nodiscard]] bool has_unsynced_writes() const { return !synced_.empty(); }
  // For wiping, backing up and restoring it while no collector runs.
  Rows& rows() { return rows_; }

  // Flips one bit of one row's key or value.
  void flip_bit(std::mt19937_64& random) {
    if (rows_.empty()) return;
    auto row = rows_.extract(std::next(rows_.begin(), random() % rows_.size()));
    std::string& bytes = random() % 4 == 0 ? row.key() : row.mapped();
    bytes[random() % bytes.size()] ^= static_cast<char>(1 << random() % 8);
    rows_.insert_or_assign(row.key(), row.mapped());
  }

 private:
  Rows rows_;
  std::map<std::string, std::optional<std::string>> synced_;  // What unsynced writes replaced.
};

}  // namespace lastin::store_sim
