// The bytes of an SQLite database as of one commit, put together from its file and its write-ahead
// log (sqlite.org/fileformat.html). It takes no lock, maps nothing and writes nothing, so the
// writer does not know of it and may overwrite what it shows: ask has_held() after reading. One
// thread.
#pragma once

#include <array>
#include <filesystem>
#include <map>
#include <optional>
#include <set>
#include <span>

#include "os/fd.h"

namespace lastin {

// Any call may throw DiskFailure.
class DatabaseImage {
 public:
  // Moves on to the latest commit that is synced. Gives whether any byte may have changed.
  bool advance(const std::filesystem::path& file);
  // Whether all that has been read since then was of that commit. Call advance() next.
  [[nodiscard]] bool has_held();

  [[nodiscard]] std::uint64_t size_bytes() const;
  // Fewer than `count` if the database ends first.
  std::string read(std::uint64_t at, std::size_t count);

 private:
  // Any write to the main file changes it, unless the last was in the same tick of the clock.
  struct Stamp {
    std::uint64_t inode = 0;
    std::uint64_t size_bytes = 0;
    std::array<std::int64_t, 4> times{};
    bool operator==(const Stamp&) const = default;
  };
  using Checksum = std::array<std::uint32_t, 2>;
  struct Commits {
    std::string header;            // The log's, which is another each time that it starts over.
    std::uint64_t page_bytes = 0;  // Zero unless that is whole.
    std::uint64_t frames = 0;
    std::string last_head;  // Of the last frame. Its checksum covers all before it.
    Checksum checksum{};
    std::uint64_t pages = 0;
    std::map<std::uint64_t, std::uint64_t> frame_of_page;
    std::optional<std::uint64_t> synced_frames;  // If a writer is seen.
  };

  void open_files();
  [[nodiscard]] std::string read_file(const Fd& file, std::uint64_t at, std::size_t count) const;
  [[nodiscard]] Stamp stamp_of(const Fd& file) const;
  [[nodiscard]] std::uint64_t start_of(std::uint64_t frame) const;
  [[nodiscard]] bool log_is_intact() const;
  void start_log();
  [[nodiscard]] std::optional<std::uint64_t> frames_synced_by_writer() const;
  void take_commits();
  [[noreturn]] void fail() const;

  std::filesystem::path path_;
  Fd file_;
  Fd log_;
  Stamp stamp_;
  Commits commits_;
  bool has_changed_ = false;  // Since advance().
  std::set<std::uint64_t> pages_read_from_file_;
  bool log_was_cut_ = false;
};

}  // namespace lastin
