#include "inband/hidden_delays.h"

#include <algorithm>
#include <span>

#include "blame/cause.h"

namespace lastin {

void unmark_hidden_delays(Chain& chain, std::size_t walked) {
  // For how long the barrier had been held up. Not an integer, since a damaged message can hold any
  // times.
  double held_ns = 0;
  const auto hides = [&](Nanos lost_ns) { return 2 * held_ns > static_cast<double>(lost_ns); };
  for (Link& link : std::span(chain.links).first(walked)) {
    if (held_ns > 0 && link.unusual && hides(link.duration_ns - link.typical_ns.value_or(0)))
      link.unusual = false;
    held_ns -= static_cast<double>(link.duration_ns);
    if (held_ns > 0)
      std::erase_if(link.stalls, [&](const Stall& stall) { return hides(excess_ns(stall)); });
    double stalled_ns = 0;
    for (const Stall& stall : link.stalls) stalled_ns += static_cast<double>(stall.duration_ns);
    const auto wait_ns = static_cast<double>(link.wait_ns);
    if (link.crossed && stalled_ns - wait_ns >= kLeastJudgedNs)
      held_ns = std::max(held_ns, stalled_ns);
    held_ns -= wait_ns;
  }
}

}  // namespace lastin
