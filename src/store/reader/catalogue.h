// Which runs and barriers a store has, and which one a user's name means.
#pragma once

#include <map>
#include <set>

#include "store/reader/poll.h"
#include "store/reader/quorum.h"

namespace lastin {

// What the collectors have said in reply to List.
struct Catalogue {
  std::map<RunId, RunFacts> runs;  // Deleted ones too.
  std::map<LogId, Quorum> logs;
  std::set<Slot> damaged_hosts;  // Where the row with the run's hosts is.
  std::string doubt;             // Empty if nothing that has been saved can be missing.
  bool may_lack_runs = false;    // Collectors that are away, or a job's folder, may hide one.
};

// Asks until all collectors but one are sure, since whatever is saved is on two. Then it waits up
// to `grace_ns` for the last.
Catalogue read_catalogue(Channel& channel, std::optional<RunId> run, Nanos grace_ns = 0);
// The same for one run, but it stops as soon as one reply has what is sought.
Catalogue search_catalogue(Channel& channel, RunId run,
                           const std::function<bool(const Reply&)>& has_it);
// From the replies that a poll of List has so far.
Catalogue catalogue_so_far(const Poll& poll);

// The run has its note, and each of its logs is closed on all three replicas.
bool shows_clean_end(const Catalogue& catalogue, RunId run);

// The logs that have entries on some disk, but no name: no collector that answers still has the row
// of the log, or of its run.
std::set<LogId> find_nameless(Channel& channel);

// Oldest first, without the deleted ones.
StoreListing<Run> list_runs(const Catalogue& catalogue, bool with_ids = false);
// These throw as Reader::find_run() and Reader::find_barrier() do.
Run choose_run(const StoreListing<Run>& listing, std::string_view selector);
Log choose_barrier(const Catalogue& catalogue, const Run& run, std::string_view name);

}  // namespace lastin
