// Follows who waits for whom in a job that stands still, to where the waits end.
#pragma once

#include "record/job_stall.h"

namespace lastin::query {

struct WaitEnds {
  NodeSet holders;   // They wait for nobody, and are waited for or stopped.
  NodeSet cycle;     // They wait for each other, and for nobody else.
  NodeSet waiting;   // All that wait for some other rank.
  NodeSet unheard;   // Nothing is known of these, so they are in none of the above.
  NodeSet still;     // All others.
  NodeSet going_on;  // If only a part stands still: the unheard whose agents answer.
  // Some waits end among the still, or at a silent agent of a job that partly goes on.
  bool stuck = false;
  // Calls cannot tell it from a server that waits outside MPI for work, or for a rank that is only
  // unheard.
  bool may_be_idle = false;
};

// `stall` names only ranks of a job of so many.
WaitEnds follow_waits(const JobStall& stall, std::uint32_t ranks);

}  // namespace lastin::query
