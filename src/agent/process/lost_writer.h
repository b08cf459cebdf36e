// The agent of rank 0 is the one that closes a run's logs. If it is lost, `lastin mpi` leaves a
// note that the run is over. In a job that preloads by hand, these do.
#pragma once

#include "job/membership.h"
#include "os/fd.h"

namespace lastin::agent {

// Not the agents' name, so that it is spared when they are killed by name.
inline constexpr const char* kNoteProcessName = "lastin-note";

class LostWriterNote {
 public:
  // On that agent's keeper, it forks a process that leaves the note if both die before dismiss().
  // Until then it shows the collectors that the run lives. There must be no other thread yet.
  // A keeper that follows killed ones has `inherited` the lifeline of that process.
  LostWriterNote(const Membership& own, const Fd& inherited);

  // Nothing unless this keeper has such a process. It waits while anyone holds this.
  [[nodiscard]] const Fd& lifeline() const { return lifeline_; }
  void dismiss() const;
  // For an agent that has given that one up, whose whole host may be gone. It waits for the
  // collectors for as long as for a node, so let the ranks go first.
  void leave() const;

 private:
  std::optional<Membership> own_;  // Empty under a launcher.
  Fd lifeline_;
};

}  // namespace lastin::agent
