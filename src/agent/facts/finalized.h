// Whether a rank that has ended had reached its program's end. If not, it was in mid-step.
#pragma once

#include "agent/timelines/ranks.h"

namespace lastin::agent {

inline bool has_finalized(Rank& rank) {
  const timeline::Ending ending = rank.reader().segment().ending;
  // It counts as running while it waits for the others in MPI_Finalize.
  return ending == timeline::Ending::finalized ||
         rank.reader().segment().lifetime.finalize_ticks != 0 ||
         ending == timeline::Ending::in_callbacks;
}

}  // namespace lastin::agent
