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
    RingEntry& entry = ring.add();
    RC_ASSERT(raw(entry.id) == arrived.size());
    RC_ASSERT(entry.arrived == 0U);
    entry.duration_ns = static_cast<Nanos>(3 * raw(entry.id));
    entry.arrived = one_in(arrival_odds) ? 1 : 0;
    arrived.push_back(entry.arrived > 0);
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
    if (entry != nullptr) RC_ASSERT(entry->duration_ns == static_cast<Nanos>(3 * id));
  }
}

}  // namespace
}  // namespace lastin
