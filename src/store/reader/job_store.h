// Answers for the collectors of one job's folder, from its files alone. It makes no difference
// whether they are running, or can be reached. One thread.
//
// An entry that no two files hold may have been saved all the same, if one that lacks it is damaged
// or may be cut short. It is then added to that slot. If that fails, it counts as saved where a
// loss can be seen, and is otherwise in doubt.
#pragma once

#include <algorithm>

#include "store/reader/job_copy.h"

namespace lastin {

class JobStore {
 public:
  // One who `delivers` confirms records to their writer, so it counts only copies that are stored.
  explicit JobStore(JobFolder folder, bool delivers = false);

  // `question` is as in Channel. Throws std::system_error if the folder cannot be read.
  Reply query(Slot slot, const Request& request, std::uint64_t question = 0);
  // Nobody can know that a collector has ended for good, so its file is left alone: facts go into
  // the manifest, and entries into files of their own. Throws std::runtime_error.
  Reply write(Slot slot, const Write& write);
  void add_facts(const RunFacts& run);
  // Until they are next needed, so that a reader that is idle holds no deleted run's space.
  void close_files() { std::ranges::for_each(copies_, &JobCopy::close_files); }

  // All that the three slots know together.
  struct Whole {
    std::optional<Manifest> manifest;  // Made from their rows, without a note, if the file is lost.
    std::map<LogId, Slice> logs;       // Each at its furthest, without entries.
    bool ended = false;                // Each log is closed, and none seems to be missing.
    bool sure = false;                 // So, or enough files are sound that no more was saved.
    std::array<std::string, kReplicas> unsure;  // Why what a sound slot lacks proves nothing.
  };
  const Whole& survey();
  // After survey(): some entries from `from` on, from whichever slot has that one whole.
  std::vector<Entry> entries(const Slice& log, Generation from);
  // The next place at which that may give any.
  Generation next_row(const Slice& log, Generation from);
  JobCopy& copy(Slot slot) { return copies_[raw(slot)]; }
  // If its files do not say, that of a slot which is known to share it, or else a name of its own.
  std::string host_of(Slot slot);

 private:
  void refresh(Slot slot);
  void read_manifest();
  [[nodiscard]] bool needs_survey(Slot slot);
  // Looks at all files, once for a question.
  bool has_ended(std::uint64_t question);
  std::uint64_t twins();
  CollectorState state_of(Slot slot);
  void gather();
  [[nodiscard]] bool may_have_lost(const JobCopy& one) const;
  [[nodiscard]] std::optional<Manifest> manifest_from_rows();
  Extent extent_in(Slot slot, const Log& log);
  void note_killed_collectors();
  // For a log that could not be added to a slot. If not, it may put slots in doubt.
  bool may_presume(const Slice& log, Slot lacking, const std::system_error& failure);
  void make_good(const Slice& log);

  JobFolder folder_;
  bool delivers_;
  std::optional<Manifest> manifest_;
  std::array<JobCopy, kReplicas> copies_;
  // Killed with their job. Their footprints are up to a second old, and a cut there is not seen.
  std::array<bool, kReplicas> killed_{};
  std::optional<Whole> whole_;  // Until any file changes.
  std::uint64_t question_ = 0;  // The latest, unless it has been written to since,
  bool ended_ = false;          // and whether its files were whole and at rest then.
};

}  // namespace lastin
