// A simulated MPI job's logs, and the production reader on five collectors that hold some of them.
#pragma once

#include <set>

#include "mpi_sim/job.h"
#include "store/reader/reader.h"

namespace lastin::less_evidence {

using sim::SimTime;

inline constexpr std::size_t kCollectors = 5;
inline constexpr const char* kKilled = "rank 0 was killed by signal 9";
// Statements with this function make one and the same call, on whichever communicator.
inline constexpr const char* kSharedFunction = "shared";

struct MemoryStore {
  struct TimedLog {
    Log log;
    std::vector<Entry> entries;
    std::vector<SimTime> sent;   // When each left its writer.
    std::optional<Slot> behind;  // It lacks the last two entries, and takes no more.

    void keep_until(SimTime time);
  };

  // Runs the job to its end. If it `may_mark`, its program refers to lastin_step().
  static MemoryStore of(const mpi_sim::Scenario& scenario, mpi_sim::JobOptions options = {},
                        bool may_mark = false);

  // The generations that were sent in that time.
  void drop_between(SimTime from, SimTime to);
  void rename(const std::string& name, RunId id);
  // As a live run was then, or with a note, one whose records broke off.
  [[nodiscard]] MemoryStore until(SimTime time, std::optional<std::string> note = {}) const;

  // It sees later changes, and must not outlive this, nor the `other` run that it holds too.
  [[nodiscard]] std::unique_ptr<Reader> reader(const MemoryStore* other = nullptr) const;

  RunFacts run;
  std::vector<TimedLog> logs;
  std::multimap<SimTime, InterimPiece> interim;  // All versions, by when they left the writer.
  std::set<Slot> down;
  std::optional<Nanos> silent_ns;
  SimTime end;  // Of the program.
};

}  // namespace lastin::less_evidence
