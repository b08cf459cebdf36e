#include "store/collector/database_image.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>
#include <bit>
#include <cstring>
#include <tuple>
#include <vector>

#include "os/small_file.h"
#include "store/collector/disk.h"

namespace lastin {
namespace {

constexpr std::size_t kLogHeaderBytes = 32;
constexpr std::size_t kLogFrameHeadBytes = 24;
constexpr std::uint32_t kLogMagic = 0x377f0682;  // Plus one if its checksums read big-endian words.

std::uint32_t word_at(std::string_view bytes, std::size_t at,
                      std::endian order = std::endian::big) {
  std::uint32_t word = 0;
  std::memcpy(&word, bytes.data() + at, sizeof word);
  return order == std::endian::native ? word : __builtin_bswap32(word);
}

std::string_view salt_of_log(std::string_view header) { return header.substr(16, 8); }
std::string_view salt_of_frame(std::string_view head) { return head.substr(8, 8); }

void add_to_checksum(std::array<std::uint32_t, 2>& sum, std::string_view header,
                     std::string_view bytes) {
  const std::endian order =
      word_at(header, 0) == kLogMagic ? std::endian::little : std::endian::big;
  for (std::size_t at = 0; at < bytes.size(); at += 8) {
    sum[0] += word_at(bytes, at, order) + sum[1];
    sum[1] += word_at(bytes, at + 4, order) + sum[0];
  }
}

Fd open_beside(std::filesystem::path path, const char* suffix) {
  return Fd(open((path += suffix).c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
}

}  // namespace

// A file may have been replaced, and NFS promises what others have written only to a later open().
void DatabaseImage::open_files() {
  file_ = open_beside(path_, "");
  if (!file_) fail();
  log_ = open_beside(path_, "-wal");
  if (!log_ && errno != ENOENT) fail();
  if (log_) std::ignore = stamp_of(log_);
}

std::string DatabaseImage::read_file(const Fd& file, std::uint64_t at, std::size_t count) const {
  std::optional<std::string> bytes = file ? read_at(file, at, count) : "";
  if (!bytes) fail();
  return std::move(*bytes);
}

// A network's file system would otherwise end the file where it ended a while ago.
DatabaseImage::Stamp DatabaseImage::stamp_of(const Fd& file) const {
  struct statx status {};
  if (statx(file.get(), "", AT_EMPTY_PATH | AT_STATX_FORCE_SYNC, STATX_BASIC_STATS, &status) != 0)
    fail();
  return {status.stx_ino,
          status.stx_size,
          {status.stx_mtime.tv_sec, status.stx_mtime.tv_nsec, status.stx_ctime.tv_sec,
           status.stx_ctime.tv_nsec}};
}

std::uint64_t DatabaseImage::start_of(std::uint64_t frame) const {
  return kLogHeaderBytes + frame * (kLogFrameHeadBytes + commits_.page_bytes);
}

bool DatabaseImage::log_is_intact() const {
  return (commits_.frames == 0 || read_file(log_, start_of(commits_.frames - 1),
                                            kLogFrameHeadBytes) == commits_.last_head) &&
         read_file(log_, 0, kLogHeaderBytes) == commits_.header;
}

void DatabaseImage::start_log() {
  commits_ = {read_file(log_, 0, kLogHeaderBytes)};
  const std::string_view header = commits_.header;
  if (header.size() < kLogHeaderBytes || (word_at(header, 0) & ~1U) != kLogMagic) return;
  add_to_checksum(commits_.checksum, header, header.substr(0, 24));
  const std::uint32_t page_bytes = word_at(header, 8);
  if (commits_.checksum == Checksum{word_at(header, 24), word_at(header, 28)} &&
      std::has_single_bit(page_bytes) && page_bytes >= 512 && page_bytes <= 65'536) {
    commits_.page_bytes = page_bytes;
  }
}

// The log's index has that number twice (sqlite.org/walformat.html). It may be stale, unless a
// process is seen to have it open.
std::optional<std::uint64_t> DatabaseImage::frames_synced_by_writer() const {
  constexpr std::size_t kCopyBytes = 48;
  const Fd index = open_beside(path_, "-shm");
  struct flock in_use = {.l_type = F_WRLCK, .l_start = 128, .l_len = 1};
  if (fcntl(index.get(), F_OFD_GETLK, &in_use) != 0 || in_use.l_type != F_RDLCK) return {};
  const std::string both = read_file(index, 0, 2 * kCopyBytes);
  const std::string_view first = std::string_view(both).substr(0, kCopyBytes);
  if (both.size() < 2 * kCopyBytes || !both.ends_with(first) ||
      first.substr(32, 8) != salt_of_log(commits_.header)) {
    return {};
  }
  return word_at(first, 16, std::endian::native);
}

void DatabaseImage::take_commits() {
  if (commits_.page_bytes == 0) return;
  const std::optional<std::uint64_t> synced = commits_.synced_frames = frames_synced_by_writer();
  const std::uint64_t before = commits_.frames;
  const std::size_t frame_bytes = kLogFrameHeadBytes + commits_.page_bytes;
  Checksum checksum = commits_.checksum;
  std::vector<std::uint64_t> pages;
  while (commits_.frames + pages.size() < synced.value_or(UINT64_MAX)) {
    const std::string bytes =
        read_file(log_, start_of(commits_.frames + pages.size()), frame_bytes);
    const std::string_view frame = bytes;
    if (frame.size() < frame_bytes || salt_of_frame(frame) != salt_of_log(commits_.header)) break;
    add_to_checksum(checksum, commits_.header, frame.substr(0, 8));
    add_to_checksum(checksum, commits_.header, frame.substr(kLogFrameHeadBytes));
    if (checksum != Checksum{word_at(frame, 16), word_at(frame, 20)}) break;
    pages.push_back(word_at(frame, 0) - 1);
    const std::uint32_t pages_after_commit = word_at(frame, 4);
    if (pages_after_commit == 0) continue;
    for (const std::uint64_t page : pages) commits_.frame_of_page[page] = commits_.frames++;
    pages.clear();
    commits_.last_head = frame.substr(0, kLogFrameHeadBytes);
    commits_.checksum = checksum;
    commits_.pages = pages_after_commit;
  }
  if (commits_.frames == before) return;
  has_changed_ = true;
  // A commit shows before it is synced, and a reader vouches for it.
  if (!synced && !sync_what_was_read(log_)) fail();
}

bool DatabaseImage::advance(const std::filesystem::path& file) try {
  path_ = file;
  open_files();
  pages_read_from_file_.clear();
  const bool starts_over = std::exchange(log_was_cut_, false) || !log_is_intact();
  if (starts_over) start_log();
  // By now the file has all that the log had before it started over.
  const Stamp before = std::exchange(stamp_, stamp_of(file_));
  take_commits();
  return std::exchange(has_changed_, false) || starts_over || stamp_ != before;
} catch (const DiskFailure&) {
  *this = {};
  throw;
}

// The writer changes a page of the main file only by copying it from the log, and drops frames
// from the log only by starting it over.
bool DatabaseImage::has_held() {
  open_files();
  const Stamp now = stamp_of(file_);
  const bool had_writer = commits_.synced_frames.has_value();
  take_commits();
  const bool only_written = now.inode == stamp_.inode && now.size_bytes >= stamp_.size_bytes;
  if (log_was_cut_ || !log_is_intact() || !(had_writer ? only_written : now == stamp_))
    return false;
  if (commits_.frames < commits_.synced_frames.value_or(0))
    throw DiskCorrupt(fmt::format("the log of {} is damaged", path_.string()));
  return std::ranges::none_of(pages_read_from_file_, [&](std::uint64_t page) {
    return commits_.frame_of_page.contains(page);
  });
}

std::uint64_t DatabaseImage::size_bytes() const {
  return commits_.frames > 0 ? commits_.pages * commits_.page_bytes : stamp_.size_bytes;
}

std::string DatabaseImage::read(std::uint64_t at, std::size_t count) {
  const std::uint64_t page_bytes = commits_.page_bytes;
  if (page_bytes == 0) return read_file(file_, at, count);
  std::string bytes;
  while (bytes.size() < count) {
    const std::uint64_t page = at / page_bytes;
    const std::size_t part = std::min(count - bytes.size(), page_bytes - at % page_bytes);
    const auto frame = commits_.frame_of_page.find(page);
    const bool logged = frame != commits_.frame_of_page.end();
    if (!logged) pages_read_from_file_.insert(page);
    const std::string some =
        logged
            ? read_file(log_, start_of(frame->second) + kLogFrameHeadBytes + at % page_bytes, part)
            : read_file(file_, at, part);
    bytes += some;
    at += part;
    if (some.size() == part) continue;
    log_was_cut_ = log_was_cut_ || logged;
    break;
  }
  return bytes;
}

void DatabaseImage::fail() const {
  throw DiskFailure(fmt::format("{}{}: {}", kCannotRead, path_.string(), std::strerror(errno)));
}

}  // namespace lastin
