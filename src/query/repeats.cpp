#include "query/repeats.h"

#include <algorithm>
#include <numeric>
#include <tuple>
#include <unordered_map>
#include <utility>

#include "query/sweep.h"

namespace lastin::query {
namespace {

using DelayKey = std::tuple<OpId, NodeId, NodeId, CauseKind>;

struct DelayHash {
  std::size_t operator()(const DelayKey& key) const {
    return raw(std::get<0>(key)) * 0x9e3779b97f4a7c15 + raw(std::get<1>(key));
  }
};

void each_delay(const Source& source, Span span, int level,
                const std::function<void(const Delay&)>& take) {
  const Sweep sweep{.level = level,
                    .part = SummaryPart::delays,
                    .walked_only = true,
                    .saved =
                        [&](const Record& record) {
                          std::vector<Delay> delays;
                          Delay::append_those_of(record, delays);
                          std::ranges::for_each(delays, take);
                        },
                    .summary =
                        [&](const Summary& summary) {
                          if (summary.delays) {
                            std::ranges::for_each(*summary.delays, take);
                          } else {
                            each_delay(source, span_of(summary.block), summary.block.level - 1,
                                       take);
                          }
                        }};
  sweep.run(source, span);
}

}  // namespace

void find_repeats(std::span<const Source> sources, std::span<const Span> spans,
                  const std::function<void(const Culprit&)>& discount) {
  std::vector<std::size_t> order(sources.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, {}, [&](std::size_t i) { return spans[i].size(); });

  struct Charge {
    Culprit largest;
    std::size_t barrier = 0;  // The latest in which it was found.
  };
  std::unordered_map<DelayKey, Charge, DelayHash> charges;
  for (const std::size_t barrier : order) {
    const bool longest = barrier == order.back();
    if (longest && charges.empty()) return;
    each_delay(sources[barrier], spans[barrier], kTopLevel, [&](const Delay& delay) {
      const DelayKey key{delay.op_id, delay.culprit.node, delay.peer, delay.culprit.kind};
      const auto found = charges.find(key);
      if (found == charges.end()) {
        if (!longest) charges.emplace(key, Charge{delay.culprit, barrier});
        return;
      }
      Charge& charge = found->second;
      if (std::exchange(charge.barrier, barrier) == barrier) return;
      const bool larger = delay.culprit.excess_ns > charge.largest.excess_ns;
      discount(larger ? std::exchange(charge.largest, delay.culprit) : delay.culprit);
    });
  }
}

}  // namespace lastin::query
