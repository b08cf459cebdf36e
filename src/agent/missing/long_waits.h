// Notices the first seconds of a rank's long wait. It may be a hang, of which `status` must tell
// within two seconds, and the reports of who is missing take several turns to reach a root.
#pragma once

#include "agent/timelines/ranks.h"

namespace lastin::agent {

class LongWaits {
 public:
  LongWaits(Ranks& ranks, const RunClock& clock)
      : ranks_(ranks), clock_(clock), watched_(ranks.all().size()) {}

  // After a refresh of the ranks: whether there is any.
  bool review();

 private:
  struct Watched {
    std::uint64_t since_ticks = 0;  // Of its latest long wait that was not in a collective,
    std::uint32_t waits = 0;        // and how many of those it has had.
  };

  Ranks& ranks_;
  const RunClock& clock_;
  std::vector<Watched> watched_;  // As in ranks_.
};

bool is_inside_a_call(const timeline::Lane& lane);

}  // namespace lastin::agent
