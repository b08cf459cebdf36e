// A collector's runs and replicas, in memory and on disk. Changes are staged, and show only once
// commit() has synced them. One thread changes it; least_for() may be called from any.
#pragma once

#include <map>
#include <mutex>
#include <set>

#include "store/collector/archive.h"

namespace lastin {

class ReplicaIndex {
 public:
  // Loads the catalogue. What is damaged there is left out, and sets the loss mark.
  ReplicaIndex(Disk& disk, Slot slot);

  [[nodiscard]] const std::map<RunId, RunFacts>& runs() const { return runs_; }
  [[nodiscard]] const std::map<LogId, Replica>& replicas() const { return replicas_; }
  [[nodiscard]] const Replica* find(LogId log) const;
  [[nodiscard]] bool is_mpi(RunId run) const {
    const auto found = runs_.find(run);
    return found != runs_.end() && found->second.info.mpi;
  }
  // As Archive::has_loss_mark().
  [[nodiscard]] bool has_loss_mark() const { return marked_; }
  Archive archive() { return Archive(disk_); }

  void stage(const RunFacts& run);
  // Takes the entries that continue the replica. Returns false if they leave a gap after it.
  // Another writer's log of the same id gives way only if it has no generation and this one has.
  bool stage(const Log& log, std::span<const Entry> entries);
  // They are ignored unless it has their log.
  void stage_interim(const Parcel& parcel);
  // As Archive::compare(), with what is staged too. It stores again those that cannot be read.
  Overlap compare_and_mend(const Parcel& parcel);
  // Gives up the entries past `extent`, or takes those that it lacks before it for damaged.
  void stage_extent(LogId log, const Extent& extent);
  // Takes the runs and logs of which only the spare rows are left. A log whose entries are damaged
  // too is left to the peers, since to end it there would be to call the rest pending.
  void stage_spares();
  void stage_caught_up() { staged_mark_ = false; }
  void stage_summarised(LogId log, Generation to);
  // Writes what is staged to the disk, without a commit.
  void put_staged();
  // Returns whether there was anything to sync. `written` tells of writes straight to archive().
  bool commit(bool written = false);
  void roll_back();
  // Erases a little of what deleted runs have left, so that a large one holds up no writer.
  // Returns whether it wrote.
  bool erase_some();
  // Writes again from memory what the disk has lost of the catalogue.
  void mend_catalogue();

  // Fills in a reply to Changes.
  void changes(Slot asker, std::uint64_t after, Reply& reply);
  [[nodiscard]] std::uint64_t generations_stored() const { return generations_stored_; }
  // The logs that hold a whole block with no summary yet.
  [[nodiscard]] const std::set<LogId>& unsummarised() const { return unsummarised_; }

  [[nodiscard]] bool has_maintenance() const {
    return !unsummarised_.empty() || !unerased_.empty();
  }

  // What a query's answer must show at least. A damaged index can hide a row without an error.
  struct Least {
    std::size_t runs = 0;
    std::size_t slices = 0;
  };
  [[nodiscard]] Least least_for(const Request& query) const;

 private:
  using Subject = std::variant<RunId, LogId>;

  const RunFacts* latest(RunId run) const;
  const Replica* latest(LogId log) const;
  void publish(const RunFacts& run);
  void publish(const Replica& replica);
  void note_change(Subject subject);

  Disk& disk_;
  Slot slot_;
  mutable std::mutex mutex_;  // Held to change the next two, and by other threads to read them.
  std::map<RunId, RunFacts> runs_;
  std::map<LogId, Replica> replicas_;
  std::map<RunId, RunFacts> staged_runs_;
  std::map<LogId, Replica> staged_replicas_;
  bool marked_ = false;
  bool staged_mark_ = false;
  bool staged_interim_ = false;
  bool stored_mark_ = false;
  std::set<LogId> unsummarised_;
  std::set<RunId> unerased_;
  std::size_t erase_bytes_ =
      kCarryBytes;           // At a time. It is less after a failure, as on a full disk.
  bool has_erased_ = false;  // Since the disk was last shrunk.
  std::map<std::uint64_t, Subject> changes_;  // Each subject's latest change, by its number.
  std::map<Subject, std::uint64_t> change_numbers_;
  std::uint64_t last_change_ = 0;
  std::uint64_t generations_stored_ = 0;
};

}  // namespace lastin
