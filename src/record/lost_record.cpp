#include "record/lost_record.h"

#include <algorithm>
#include <utility>

#include "record/same_op.h"

namespace lastin {
namespace {

void fold_at_end(Chain& chain, Nanos duration_ns) {
  // Bounded, since a damaged message can hold any times.
  Nanos left_ns = std::max<Nanos>(duration_ns, 0);
  for (const Link& link : chain.links) {
    for (const Nanos ns : {link.duration_ns, link.wait_ns})
      left_ns -= std::clamp<Nanos>(ns, 0, left_ns);
  }
  chain.links.back().delayed_by = DelayedBy::folded;
  chain.links.back().crossed.reset();
  chain.continues_in.reset();
  chain.fold = Fold{.total_ns = left_ns};
}

// A cause is the sum of its op's unusual runs on the chain, so no more of those may be added.
bool adds_to_a_cause(const Link& link, const Record& record) {
  bool adds = false;
  record.each_cause([&](const Cause& cause) {
    adds = adds || (link.unusual && cause.node == link.node && same_op(cause.op, link.op));
  });
  return adds;
}

}  // namespace

void end_chains_before(Generation lost_before, Record& record) {
  for (Chain& chain : record.chains) {
    std::vector<Link> older = std::exchange(chain.older, {});
    if (chain.continues_in && *chain.continues_in < lost_before && !chain.links.empty())
      fold_at_end(chain, record.duration_ns);
    if (!chain.fold) continue;
    for (Link& link : older) {
      if (!adds_to_a_cause(link, record)) chain.links.push_back(std::move(link));
    }
  }
}

}  // namespace lastin
