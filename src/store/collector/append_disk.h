// A Disk in one file that only grows, for file systems that several machines share. It takes no
// lock and maps nothing. Each commit is one checksummed frame, so a reader on another machine, who
// may see any prefix of the file, sees the disk as it was after some commit.
//
// The keys are kept in memory. Space is never used again, so it suits one run and not a standing
// collector.
#pragma once

#include <filesystem>
#include <functional>
#include <map>

#include "base/bytes.h"
#include "os/fd.h"
#include "store/collector/disk.h"
#include "store/collector/place_index.h"

namespace lastin {

class AppendDisk final : public Disk {
 public:
  // The file must exist, and only one process may ever write it. One that reads may make changes
  // too, which stay in its memory: it must not commit them. Throws DiskFailure.
  AppendDisk(std::filesystem::path file, Access access);
  // An empty one with no file, for such changes.
  AppendDisk() = default;

  // Is shown a row that passes its checksum, and gives the keys of earlier ones that it replaces.
  using Replaces =
      std::function<std::vector<std::string>(std::string_view key, std::string_view value)>;
  // For a damaged file: one to read, with every whole row that the file has anywhere, in whatever
  // frame. It reads all of the file, and cannot be refreshed. Throws DiskFailure.
  AppendDisk(std::filesystem::path file, const Replaces& replaces);

  // The file went on past its last whole frame: a commit is under way or was torn, or is damaged.
  [[nodiscard]] bool has_loose_end() const { return file_bytes_ > end_; }
  // Where its writer has said that a synced commit ended. Unlike that commit, this outlives a cut.
  [[nodiscard]] std::uint64_t synced_bytes() const { return synced_end_; }
  // As after a write that was cut short: it stops before the end that this last frame gives, or its
  // size was stored and nothing of that frame was.
  [[nodiscard]] bool looks_torn() const { return has_loose_end() && frame_is_short_; }

  // The last, if a read of the file has ever failed. What it lacks may then be in the file.
  [[nodiscard]] const std::string& read_error() const { return read_error_; }

  // Changes in memory are rolled back if there is anything new.
  bool refresh() override;
  // For one that writes. Throws std::system_error.
  void rename(const std::filesystem::path& file) {
    std::filesystem::rename(path_, file);
    path_ = file;
  }
  // For one that reads. It opens the file again when it needs to.
  void close_file() { file_ = {}; }

  std::optional<std::string> get(std::string_view key) override;
  std::optional<Row> last(std::string_view from, std::string_view end) override;
  std::vector<Row> scan(std::string_view from, std::string_view end) override;
  std::uint64_t size_bytes() override { return end_; }
  void put(std::string_view key, std::string_view value) override;
  void erase(std::string_view from, std::string_view end) override;
  // After a failure the frame may yet be whole in the file, where readers find it. So this throws
  // DiskCorrupt, and only a disk that is opened anew may go on.
  void commit() override;
  void roll_back() noexcept override;

 private:
  using Place = PlaceIndex::Place;  // From end_ on, it is in changes_.
  class Frames;

  void open_file(int flags);
  bool take_frames();
  void vouch();
  void take_changes(std::string_view body, std::uint64_t at);
  [[nodiscard]] std::map<std::string, Place> places_in(std::string_view from,
                                                       std::string_view end) const;
  void keep_changes();
  // Less, if the file ends first.
  std::string read_file(Place place);
  std::string value_at(Place place);
  void write_file(std::string_view bytes, std::uint64_t at);
  void write_synced(std::string_view bytes, std::uint64_t at);
  [[noreturn]] void fail(const char* doing);

  static constexpr std::uint64_t kHeaderBytes = 16;

  std::filesystem::path path_;
  Fd file_;
  std::string read_error_;
  ino_t inode_ = 0;                   // Of the file that places_ describes.
  PlaceIndex places_;                 // As of the last commit.
  std::uint64_t end_ = kHeaderBytes;  // Of the last whole frame,
  std::uint64_t last_at_ = end_;      // and its start.
  std::uint64_t file_bytes_ = 0;
  bool frame_is_short_ = false;
  std::uint64_t synced_end_ = 0;
  std::uint64_t index_at_ = 0;
  std::uint64_t index_due_ = 0;
  ByteWriter changes_;
  std::map<std::string, std::optional<Place>, std::less<>> changed_;  // Nothing if erased.
};

}  // namespace lastin
