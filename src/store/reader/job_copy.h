// What one slot of a job's folder holds, as a reader finds it: all that is whole in its collector's
// file and in its additions, and whether that can be all that it ever had. One thread.
#pragma once

#include "store/collector/append_disk.h"
#include "store/collector/archive.h"
#include "store/log/job_folder.h"

namespace lastin {

class JobCopy {
 public:
  JobCopy(JobFolder folder, Slot slot) : folder_(std::move(folder)), slot_(slot) {}

  // Looks at the files again, and gives whether anything has changed. Call it before the rest.
  // Throws std::system_error if the folder cannot be read.
  bool refresh(const std::optional<Manifest>& manifest);

  [[nodiscard]] Slot slot() const { return slot_; }
  Archive archive() { return Archive(disk()); }
  // The same, with entries from rows that were replaced. It may have to read the whole file.
  Archive salvaged_archive();
  // Empty if it is not known.
  [[nodiscard]] const std::string& host() const { return host_; }
  [[nodiscard]] const std::optional<Footprint>& footprint() const { return footprint_; }
  // The damage that has been seen. Then whatever it lacks proves nothing.
  [[nodiscard]] const std::string& problem() const {
    return harm_.empty() ? harm_to_additions_ : harm_;
  }
  // The last, if a read of its collector's file has ever failed. That is no damage.
  [[nodiscard]] std::string read_error() const;
  // Without a footprint, a file that looks whole may have been cut short. So may one that looks
  // torn.
  [[nodiscard]] bool may_have_lost() const { return !problem().empty() || !footprint_ || torn_; }
  [[nodiscard]] bool has_additions() const { return !additions_.empty(); }
  [[nodiscard]] bool has_added_entries() const { return has_added_entries_; }
  [[nodiscard]] const std::vector<std::filesystem::path>& damaged_additions() const {
    return damaged_additions_;
  }
  void close_files();

  // Until the next change, it counts as having held the log that far.
  void presume(const Log& log, const Extent& extent);

 private:
  AppendDisk& disk() { return harm_.empty() ? *frames_ : *salvaged_; }
  bool take_rows();
  [[nodiscard]] std::string find_harm(bool changed);
  void note_read_error(std::string_view failure);
  bool salvage_rows();
  void take_additions(const std::optional<Manifest>& manifest);

  JobFolder folder_;
  Slot slot_;
  std::optional<Footprint> footprint_;
  std::unique_ptr<AppendDisk> frames_;    // The file as its frames have it, unless they are broken.
  std::optional<bool> catalogue_whole_;   // There.
  std::unique_ptr<AppendDisk> salvaged_;  // Its whole rows,
  std::array<std::int64_t, 4> salvaged_from_{};  // and what stat() said of it then.
  std::string harm_;
  std::string read_error_;
  bool torn_ = false;
  std::vector<std::filesystem::path> additions_;  // Those that are in the disk's memory.
  std::vector<std::filesystem::path> damaged_additions_;
  std::string harm_to_additions_;
  bool has_added_entries_ = false;
  std::string host_;
};

}  // namespace lastin
