#include "chain/cause.h"

#include <algorithm>

namespace lastin {
namespace {

// A shorter stall in the tree can swap two nearly tied arrivals, and says little about the step.
constexpr Nanos kDecisiveStallNs = kMilli;

}  // namespace

void choose_cause(Record& record, std::size_t waited_chain, const Stalls& way_up) {
  std::size_t best_chain = 0;
  const auto consider = [&](const Stall& what, const Label& op, std::size_t chain,
                            std::optional<std::uint32_t> link) {
    if (record.cause && excess_ns(what) <= record.cause->excess_ns()) return;
    record.cause = {what.kind, what.node, what.peer, op, what.duration_ns, what.typical_ns, link};
    best_chain = chain;
  };

  for (const Stall& stall : way_up.all()) {
    consider(stall, record.chains[waited_chain].links.front().op, waited_chain, std::nullopt);
  }
  // Then the barrier would have been just as late whatever happened to the nodes ready last.
  const bool only_waited = record.verdict() == Verdict::transit && record.cause &&
                           record.cause->excess_ns() >= kDecisiveStallNs;
  for (std::size_t chain = 0; chain < record.chains.size(); ++chain) {
    // A mere tie was neither waited on nor, by the best estimate, last, so it held nothing up.
    if (record.waited_on && chain != waited_chain && (only_waited || chain != 0)) continue;
    std::uint32_t index = 0;
    for (const Link& link : record.chains[chain].links) {
      if (link.unusual) {
        const Nanos typical_ns = link.typical_ns.value_or(0);
        consider({CauseKind::op, link.node, link.node, link.duration_ns, typical_ns}, link.op,
                 chain, index);
      }
      for (const Stall& stall : link.stalls) consider(stall, link.op, chain, index);
      ++index;
    }
  }
  const auto best = record.chains.begin() + static_cast<std::ptrdiff_t>(best_chain);
  std::rotate(record.chains.begin(), best, best + 1);
}

}  // namespace lastin
