#include "inband/ring.h"

#include "support/property.h"

namespace lastin {
namespace {

RC_GTEST_PROP(Ring, KeepsRecentOpsAndOlderArrivals, ()) {
  const std::size_t capacity = std::size_t{1} << between(0, 6);
  const int arrival_odds = between<int>(1, 40);
  Ring ring(capacity);
  std::vector<bool> arrived{false};  // By id.
  for (auto left = between(0, 500); left > 0; --left) {
    LoggedOp& op = ring.add();
    RC_ASSERT(raw(ring.newest()) == arrived.size());
    RC_ASSERT(op.arrived == 0U);
    op.duration_ns = static_cast<Nanos>(3 * arrived.size());
    arrived.push_back(false);
    // Any recent op may arrive, whether it is still in the log or not.
    const std::size_t id =
        raw(ring.newest()) - between<std::size_t>(0, std::min(capacity, arrived.size() - 1) - 1);
    if (one_in(arrival_odds) && !arrived[id]) {
      ring.count_arrival(OpId{id}, 1);
      arrived[id] = true;
    }
  }

  RC_ASSERT(ring.find(OpId{}) == nullptr && ring.find(OpId{arrived.size()}) == nullptr);
  std::size_t older_arrivals = 0;
  for (std::size_t id = arrived.size() - 1; id > 0; --id) {
    const RingEntry* entry = ring.find(OpId{id});
    if (arrived.size() - id <= capacity || (arrived[id] && ++older_arrivals <= capacity / 4)) {
      RC_ASSERT(entry != nullptr);
    } else if (!arrived[id] || older_arrivals > capacity / 4 + 1) {
      RC_ASSERT(entry == nullptr);
    }
    if (entry == nullptr) continue;
    RC_ASSERT(entry->duration_ns == static_cast<Nanos>(3 * id));
    RC_ASSERT(entry->arrived == (arrived[id] ? 1U : 0U));
  }
}

}  // namespace
}  // namespace lastin
