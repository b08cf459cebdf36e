#include "query/costs/cause_shares.h"

#include <algorithm>

namespace lastin::query {

void move_misplaced(const CauseShares& shares) {
  const auto room_ns = [](const RunSums* sums) { return sums->surplus_ns - sums->caused_ns; };
  for (const auto& [from, share_ns] : shares) {
    float misplaced_ns = std::min(share_ns, -room_ns(from));
    for (const auto& [to, unused] : shares) {
      const float moved_ns = std::max(std::min(misplaced_ns, room_ns(to)), 0.0F);
      // Rounding can leave a sum short of the shares that it was made of.
      from->caused_ns = std::max(from->caused_ns - moved_ns, 0.0F);
      to->caused_ns += moved_ns;
      misplaced_ns -= moved_ns;
    }
  }
}

}  // namespace lastin::query
