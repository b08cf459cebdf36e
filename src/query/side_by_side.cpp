#include "query/side_by_side.h"

#include <algorithm>
#include <map>
#include <set>

#include "blame/cause.h"
#include "query/sweep.h"

namespace lastin::query {
namespace {

struct CoupledBarrier {
  const Source* source;
  Span span;
  NodeSet passed;  // The nodes on its paths.

  [[nodiscard]] const NodeSet& members() const { return source->log.info.members; }
};

bool intersect(const NodeSet& one, const NodeSet& other) { return one.without(other) != one; }

std::vector<std::vector<CoupledBarrier>> coupled_groups(std::span<const Source> sources,
                                                        std::span<const Span> spans) {
  std::vector<std::vector<CoupledBarrier>> groups;
  for (std::size_t i = 0; i < sources.size(); ++i) {
    CoupledBarrier own{&sources[i], spans[i]};
    if (own.members().size() == sources[i].run->nodes) continue;
    const SpanSums sums = sum_span(sources[i], spans[i], Detail::with_chains, SummaryPart::paths);
    for (const PathTally& tally : sums.tallies.paths) own.passed.add(tally.node);
    const auto overlaps = [&](const CoupledBarrier& other) {
      return intersect(own.members(), other.members());
    };
    const auto coupled = [&](const CoupledBarrier& other) {
      return intersect(own.passed, other.members()) && intersect(other.passed, own.members());
    };
    const auto group = std::ranges::find_if(groups, [&](const auto& others) {
      return std::ranges::any_of(others, coupled) && std::ranges::none_of(others, overlaps);
    });
    (group != groups.end() ? *group : groups.emplace_back()).push_back(own);
  }
  return groups;
}

struct OwnDelay {
  const Source* source;
  Culprit culprit;
  Nanos to_ns;  // Its excess lies just before.
};

// Those of other nodes are their own barriers' too, and repeats.h sees to them.
void add_own_delays(const CoupledBarrier& barrier, std::vector<OwnDelay>& delays) {
  const auto add = [&](const Record& record) {
    record.each_cause([&](const Cause& cause) {
      if (!barrier.members().contains(cause.node) || record.chains.empty()) return;
      Culprit culprit = Culprit::of(cause);
      Nanos left_ns = cause.excess_ns();
      for (const TimedDelay& delay : delays_of(cause, record)) {
        culprit.excess_ns = std::min({delay.excess_ns, left_ns, delay.to_ns});
        if (culprit.excess_ns <= 0) continue;
        left_ns -= culprit.excess_ns;
        delays.push_back({barrier.source, culprit, delay.to_ns});
      }
    });
  };
  Sweep{.level = kEntriesOnly, .detail = Detail::with_chains, .walked_only = true, .saved = add}
      .run(*barrier.source, barrier.span);
}

}  // namespace

void find_side_by_side(std::span<const Source> sources, std::span<const Span> spans,
                       const std::function<void(const Culprit&)>& discount) {
  if (sources.size() < 2 || sources[0].run->mpi) return;
  for (const std::vector<CoupledBarrier>& group : coupled_groups(sources, spans)) {
    if (group.size() < 2) continue;
    std::vector<OwnDelay> delays;
    for (const CoupledBarrier& barrier : group) add_own_delays(barrier, delays);
    std::multimap<Nanos, const OwnDelay*> ends;
    for (const OwnDelay& delay : delays)
      ends.insert({{delay.to_ns - delay.culprit.excess_ns, &delay}, {delay.to_ns, &delay}});
    std::set<const OwnDelay*> under_way;
    Nanos since_ns = 0;
    for (const auto& [at_ns, changed] : ends) {
      std::set<const Source*> delayed;
      for (const OwnDelay* delay : under_way) delayed.insert(delay->source);
      for (const OwnDelay* delay : under_way) {
        Culprit shared = delay->culprit;
        shared.excess_ns = at_ns - since_ns - (at_ns - since_ns) / std::ssize(delayed);
        discount(shared);
      }
      if (under_way.erase(changed) == 0) under_way.insert(changed);
      since_ns = at_ns;
    }
  }
}

}  // namespace lastin::query
