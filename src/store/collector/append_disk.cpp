#include "store/collector/append_disk.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <cstring>
#include <utility>

#include "os/small_file.h"
#include "store/collector/rows.h"

namespace lastin {

enum class FrameKind : std::uint8_t { changes, index };

namespace {

enum class Change : std::uint8_t { put, erase };

// Its length, checksum and kind.
constexpr std::uint64_t kFrameHeadBytes = 4 + 8 + 1;
// A cold reader reads the last index and all after it. This keeps indexes to a 16th of the file.
constexpr std::uint64_t kLeastBytesBetweenIndexes = 128U << 10;
constexpr std::uint64_t kBytesAnIndexByte = 16;
constexpr std::uint64_t kLeastReadBytes = 256U << 10;
constexpr std::uint64_t kBlockBytes = 4096;
// Until version 0.3, the header had only the offset of an index.
constexpr std::string_view kOldHeaderPlace = "lastin rows";
constexpr std::string_view kHeaderPlace = "lastin rows 2";
constexpr int kIndexDistanceBits = 26;

struct FileHeader {
  std::uint64_t synced_end = 0;
  std::uint64_t index_at = 0;  // Of a recent one, or else 0.

  static FileHeader decode(std::string_view stored) {
    if (const auto old = without_checksum(kOldHeaderPlace, stored))
      return {0, ByteReader(*old).fixed<std::uint64_t>()};
    const auto bytes = without_checksum(kHeaderPlace, stored);
    if (!bytes) return {};
    const auto word = ByteReader(*bytes).fixed<std::uint64_t>();
    const std::uint64_t end = word >> kIndexDistanceBits;
    const std::uint64_t distance = word - (end << kIndexDistanceBits);
    return {end, distance == 0 ? 0 : end - distance};
  }

  [[nodiscard]] std::string encode() const {
    const std::uint64_t distance = synced_end - index_at;
    const bool fits = index_at != 0 && distance >> kIndexDistanceBits == 0;
    ByteWriter out;
    out.fixed(synced_end << kIndexDistanceBits | (fits ? distance : 0));
    return with_checksum(kHeaderPlace, out.view());
  }
};

std::string frame_of(FrameKind kind, std::string_view body, std::uint64_t at) {
  const std::string sealed =
      with_checksum(std::to_string(at), std::string(1, static_cast<char>(kind)).append(body));
  ByteWriter out;
  out.fixed(static_cast<std::uint32_t>(sealed.size()));
  return out.str() + sealed;
}

ino_t inode_of(const Fd& file) {
  struct stat status {};
  return fstat(file.get(), &status) == 0 ? status.st_ino : 0;
}

}  // namespace

// The file as it is at one moment.
class AppendDisk::Frames {
 public:
  struct Frame {
    std::uint64_t end = 0;          // As its length has it.
    std::optional<FrameKind> kind;  // Nothing unless it is whole.
    std::string_view body;          // Valid until the next call.
  };

  explicit Frames(AppendDisk& disk, bool salvaging = false) : disk_(disk), salvaging_(salvaging) {
    struct stat status {};
    if (fstat(disk.file_.get(), &status) != 0) disk.fail("read");
    size_ = static_cast<std::uint64_t>(status.st_size);
  }

  [[nodiscard]] std::uint64_t size() const { return size_; }

  Frame at(std::uint64_t start) {
    const std::string_view length = bytes(start, 4);
    if (length.empty()) return {size_};
    const std::uint64_t size = ByteReader(length).fixed<std::uint32_t>();
    const auto whole = without_checksum(std::to_string(start), bytes(start + 4, size));
    if (!whole) return {start + 4 + size};
    ByteReader in(*whole);
    return {start + 4 + size, in.id(FrameKind::index), in.rest()};
  }

  // Whether a whole commit begins anywhere past `start`. The lengths on the way may be damaged.
  bool has_commit_after(std::uint64_t start) {
    for (std::string_view head; !(head = bytes(++start, kFrameHeadBytes)).empty();) {
      if (head.back() != static_cast<char>(FrameKind::changes)) continue;
      const std::uint64_t size = ByteReader(head).fixed<std::uint32_t>();
      // Then its first change, which spares most places the checksum.
      if (size <= kFrameHeadBytes - 4 || size > size_ - start - 4) continue;
      if (begins_change(start + kFrameHeadBytes) && at(start).kind == FrameKind::changes)
        return true;
    }
    return false;
  }

  // Whether the last block has only zeros past `start`, and more than a frame would by chance.
  bool ends_unwritten(std::uint64_t start) {
    const std::uint64_t from =
        std::max(start, (size_ - kFrameHeadBytes) / kBlockBytes * kBlockBytes);
    return bytes(from, size_ - from).find_first_not_of('\0') == std::string_view::npos;
  }

  // The row that a change at `start` puts, if there is one and it is whole.
  std::optional<std::pair<std::string, Place>> row_at(std::uint64_t start) try {
    constexpr std::uint64_t kLongestHead = 2 + rows::kLongestKey + 10;
    const std::string_view head = bytes(start, std::min(kLongestHead, size_ - start));
    if (!begins_change(start) || head[0] != static_cast<char>(Change::put)) return std::nullopt;
    ByteReader in(head.substr(1));
    const std::string_view key_here = in.text();
    if (!rows::is_key(key_here)) return std::nullopt;
    std::string key(key_here);
    const std::uint64_t size = in.varint();
    const Place place{start + head.size() - in.rest().size(), size};
    if (!without_checksum(key, bytes(place.at, place.size))) return std::nullopt;
    return std::pair(std::move(key), place);
  } catch (const Malformed&) {
    return std::nullopt;
  }

  // Empty if the file ends first.
  std::string_view bytes(std::uint64_t start, std::uint64_t count) {
    if (start > size_ || count > size_ - start) return {};
    if (start < read_at_ || start + count > read_at_ + read_.size()) {
      read_ = read({start, std::min(std::max(count, kLeastReadBytes), size_ - start)});
      read_at_ = start;
    }
    return read_.size() < count ? "" : std::string_view(read_).substr(start - read_at_, count);
  }

 private:
  bool begins_change(std::uint64_t start) {
    const std::string_view head = bytes(start, 2);
    const auto byte = [&](std::size_t index) { return static_cast<std::uint8_t>(head[index]); };
    return !head.empty() && byte(0) <= raw(Change::erase) && byte(1) > 0 &&
           byte(1) <= 2 * rows::kLongestKey;
  }

  std::string read(Place place) {
    try {
      return disk_.read_file(place);
    } catch (const DiskFailure&) {
      if (!salvaging_) throw;
    }
    const std::uint64_t first = kBlockBytes - place.at % kBlockBytes;
    if (place.size <= first) return std::string(place.size, '\0');
    const std::uint64_t half = first + (place.size - first) / kBlockBytes / 2 * kBlockBytes;
    return read({place.at, half}) + read({place.at + half, place.size - half});
  }

  AppendDisk& disk_;
  bool salvaging_;  // A block that cannot be read is taken for zeros.
  std::uint64_t size_ = 0;
  std::uint64_t read_at_ = 0;
  std::string read_;
};

AppendDisk::AppendDisk(std::filesystem::path file, Access access) : path_(std::move(file)) {
  open_file(access == Access::write ? O_RDWR | O_NOFOLLOW : O_RDONLY);
  inode_ = inode_of(file_);
  take_frames();
  if (access == Access::read) return;
  // After a failed sync, the kernel may take the last commit for written although it is not.
  if (ftruncate(file_.get(), static_cast<off_t>(end_)) != 0) fail("write");
  write_synced(read_file({last_at_, end_ - last_at_}), last_at_);
}

AppendDisk::AppendDisk(std::filesystem::path file, const Replaces& replaces)
    : path_(std::move(file)) {
  open_file(O_RDONLY);
  Frames frames(*this, true);
  for (std::uint64_t at = kHeaderBytes; at < frames.size();) {
    auto row = frames.row_at(at++);
    if (!row) continue;
    auto& [key, place] = *row;
    for (const std::string& old : replaces(key, frames.bytes(place.at, place.size)))
      places_.set(old, std::nullopt);
    places_.set(key, place);
    at = place.at + place.size;
  }
  end_ = std::max(end_, frames.size());
  vouch();
}

// NFS promises what others have written only to an open() that comes later.
void AppendDisk::open_file(int flags) {
  look_afresh(path_);
  file_ = Fd(open(path_.c_str(), flags | O_CLOEXEC));
  if (!file_) fail(errno == ENOENT || flags != O_RDONLY ? "open" : "read");
}

bool AppendDisk::refresh() {
  open_file(O_RDONLY);
  const ino_t before = std::exchange(inode_, inode_of(file_));
  if (before == inode_ && (end_ == kHeaderBytes || Frames(*this).size() >= end_)) {
    return take_frames();
  }
  // A repair has replaced it, or it has been cut short.
  roll_back();
  places_ = {};
  end_ = kHeaderBytes;
  take_frames();
  return true;
}

bool AppendDisk::take_frames() {
  // First, so that the file has by then all that it tells of.
  const FileHeader header = FileHeader::decode(read_file({0, kHeaderBytes}));
  synced_end_ = header.synced_end;
  Frames frames(*this);
  file_bytes_ = frames.size();
  if (file_bytes_ <= end_) return false;
  const std::uint64_t before = end_;
  const std::uint64_t index = header.index_at;
  std::uint64_t at = index > end_ && frames.at(index).kind == FrameKind::index ? index : end_;
  Frames::Frame frame;
  try {
    for (; (frame = frames.at(at)).kind; at = end_ = frame.end) {
      roll_back();
      // An index that the header lacks was written together with the commit before it.
      if (frame.kind == FrameKind::changes || at == index) last_at_ = at;
      if (frame.kind == FrameKind::changes) take_changes(frame.body, at + kFrameHeadBytes);
      if (frame.kind == FrameKind::index) places_ = PlaceIndex::decode(frame.body, index_at_ = at);
    }
    // Zeros that begin inside a frame may as well be a synced block that was lost.
    const bool has_no_length = frame.end == at + 4;
    frame_is_short_ = frame.end > file_bytes_ || file_bytes_ - at < kFrameHeadBytes ||
                      (has_no_length && frames.ends_unwritten(at));
    // Each commit is synced before the next begins, so only the last can be torn.
    if (frames.has_commit_after(at)) throw Malformed("a frame is not whole");
  } catch (const Malformed& failure) {
    throw DiskCorrupt(
        fmt::format("{} is damaged at byte {}: {}", path_.string(), at, failure.what()));
  }
  if (end_ != before) vouch();
  return end_ != before;
}

// On its collector's host a frame shows before it is synced, and a reader vouches for it.
void AppendDisk::vouch() {
  if (!sync_what_was_read(file_)) fail("read");
}

void AppendDisk::take_changes(std::string_view body, std::uint64_t at) {
  for (ByteReader in(body); !in.done();) {
    const Change change = in.id(Change::erase);
    const std::string_view key = in.text();
    const std::string_view other = in.text();
    if (change == Change::put) {
      const auto offset = static_cast<std::uint64_t>(other.data() - body.data());
      places_.set(key, Place{at + offset, other.size()});
    } else {
      for (const auto& [old, place] : places_.range(key, other)) places_.set(old, std::nullopt);
    }
  }
}

std::map<std::string, AppendDisk::Place> AppendDisk::places_in(std::string_view from,
                                                               std::string_view end) const {
  std::map<std::string, Place> places = places_.range(from, end);
  for (auto row = changed_.lower_bound(from); row != changed_.end() && row->first < end; ++row) {
    const auto& [key, place] = *row;
    if (place) {
      places[key] = *place;
    } else {
      places.erase(key);
    }
  }
  return places;
}

std::string AppendDisk::read_file(Place place) {
  if (!file_) open_file(O_RDONLY);
  std::optional<std::string> bytes = read_at(file_, place.at, place.size);
  if (!bytes) fail("read");
  return std::move(*bytes);
}

std::string AppendDisk::value_at(Place place) {
  if (place.at < end_ + kFrameHeadBytes) return read_file(place);
  return std::string(changes_.view().substr(place.at - end_ - kFrameHeadBytes, place.size));
}

std::optional<std::string> AppendDisk::get(std::string_view key) {
  const auto changed = changed_.find(key);
  const std::optional<Place> place =
      changed != changed_.end() ? changed->second : places_.find(key);
  return place ? std::optional(value_at(*place)) : std::nullopt;
}

std::optional<Row> AppendDisk::last(std::string_view from, std::string_view end) {
  auto found = places_.last_before(end);
  for (auto row = changed_.lower_bound(end); row != changed_.begin();) {
    const auto& [key, place] = *--row;
    if (key < from || (found && key < found->first)) break;
    if (place) return Row{key, value_at(*place)};
    if (found && key == found->first) found = places_.last_before(key);
  }
  if (!found || found->first < from) return std::nullopt;
  return Row{found->first, value_at(found->second)};
}

std::vector<Row> AppendDisk::scan(std::string_view from, std::string_view end) {
  std::vector<Row> rows;
  for (const auto& [key, place] : places_in(from, end)) rows.push_back({key, value_at(place)});
  return rows;
}

void AppendDisk::put(std::string_view key, std::string_view value) {
  changes_.id(Change::put);
  changes_.text(key);
  changes_.text(value);
  changed_[std::string(key)] =
      Place{end_ + kFrameHeadBytes + changes_.size() - value.size(), value.size()};
}

void AppendDisk::erase(std::string_view from, std::string_view end) {
  const std::map<std::string, Place> erased = places_in(from, end);
  if (erased.empty()) return;
  for (const auto& [key, place] : erased) changed_[key].reset();
  changes_.id(Change::erase);
  changes_.text(from);
  changes_.text(end);
}

void AppendDisk::commit() try {
  if (changes_.size() == 0) return;
  std::string frames = frame_of(FrameKind::changes, changes_.view(), end_);
  const std::uint64_t index_at = end_ + frames.size();
  const bool indexed = index_at >= std::max(index_due_, kLeastBytesBetweenIndexes);
  if (indexed) {
    PlaceIndex after = places_;  // The commit may yet fail.
    for (const auto& [key, place] : changed_) after.set(key, place);
    const std::string body = after.encode();
    frames += frame_of(FrameKind::index, body, index_at);
    index_due_ = index_at + std::max(kLeastBytesBetweenIndexes, kBytesAnIndexByte * body.size());
  }
  write_synced(frames, end_);
  // What is synced to a file that has lost its name is no copy.
  if (struct stat named{}; stat(path_.c_str(), &named) != 0 || named.st_ino != inode_of(file_)) {
    throw DiskFailure(fmt::format("cannot find {} any more", path_.string()));
  }
  end_ += frames.size();
  keep_changes();
  if (indexed) index_at_ = index_at;
  // It outlives this process at once, and a loss of power after the next sync.
  write_file(FileHeader{end_, index_at_}.encode(), 0);
} catch (const DiskFailure& failure) {
  throw DiskCorrupt(failure.what());
}

void AppendDisk::keep_changes() try {
  changes_.clear();
  for (const auto& [key, place] : std::exchange(changed_, {})) places_.set(key, place);
} catch (const std::bad_alloc& error) {
  throw DiskCorrupt(describe(error));  // The file has rows that the index lacks.
}

void AppendDisk::roll_back() noexcept {
  changed_.clear();
  changes_.clear();
}

void AppendDisk::write_file(std::string_view bytes, std::uint64_t at) {
  while (!bytes.empty()) {
    const ssize_t count = pwrite(file_.get(), bytes.data(), bytes.size(), static_cast<off_t>(at));
    if (count < 0) fail("write");
    bytes.remove_prefix(static_cast<std::size_t>(count));
    at += static_cast<std::uint64_t>(count);
  }
}

void AppendDisk::write_synced(std::string_view bytes, std::uint64_t at) {
  write_file(bytes, at);
  if (fdatasync(file_.get()) != 0) fail("sync");
}

void AppendDisk::fail(const char* doing) {
  std::string what = fmt::format("cannot {} {}: {}", doing, path_.string(), std::strerror(errno));
  if (what.starts_with(kCannotRead)) read_error_ = what;
  throw DiskFailure(what);
}

}  // namespace lastin
