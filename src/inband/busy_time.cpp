#include "inband/busy_time.h"

#include <algorithm>

#include "blame/cause.h"

namespace lastin {

BusyTime busy_since(Tracer& tracer, LocalTime since) {
  BusyTime busy;
  const LocalTime last_end = tracer.last_end().value_or(since);
  if (last_end <= since) return busy;
  Ring& ring = tracer.ring();
  std::optional<Nanos> from_ns;  // On the path.
  for (std::uint64_t id = raw(ring.newest()); RingEntry* run = ring.find(OpId{id}); --id) {
    if (!run->kind->judged) continue;
    const Nanos end_ns = run->summary.end.at_ns;
    if (!from_ns) from_ns = end_ns - (last_end - since);
    if (end_ns <= *from_ns) break;
    const Nanos within_ns = std::min(run->duration_ns, end_ns - *from_ns);
    const Nanos lost_ns =
        run->unusual ? std::min(within_ns, run->duration_ns - run->typical_ns) : 0;
    busy.usual_ns += within_ns - lost_ns;
    busy.excess_ns += lost_ns;
    if (lost_ns < kLeastJudgedNs || busy.late_op != OpId{}) continue;
    busy.late_op = run->id;
    busy.late_end_ns = end_ns;
    run->arrived = std::max(run->arrived, 1U);
  }
  return busy;
}

}  // namespace lastin
