#include "query/repeats.h"

#include <algorithm>
#include <map>
#include <numeric>
#include <tuple>
#include <unordered_map>
#include <utility>

#include "query/sweep.h"

namespace lastin::query {
namespace {

using Discount = std::function<void(const Culprit&)>;
using DelayKey = std::tuple<OpId, NodeId, NodeId, CauseKind>;

struct DelayHash {
  std::size_t operator()(const DelayKey& key) const {
    return raw(std::get<0>(key)) * 0x9e3779b97f4a7c15 + raw(std::get<1>(key));
  }
};

// Delays with one of these are summed into one cause, if one generation has several.
using SumKey = std::tuple<CauseKind, CauseScope, NodeId, NodeId, std::uint64_t>;

SumKey sum_key(const Delay& delay) {
  const Culprit& who = delay.culprit;
  const bool by_node = who.scope != CauseScope::all && who.kind != CauseKind::profiler;
  const bool by_op = who.kind == CauseKind::op || who.kind == CauseKind::unknown;
  return {who.kind, who.scope, by_node ? who.node : NodeId{}, by_node ? delay.peer : NodeId{},
          by_op ? who.op.hash() : 0};
}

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
                            for (const Delay& delay : *summary.delays) {
                              if (delay.op_id != OpId{}) take(delay);
                            }
                          } else {
                            each_delay(source, span_of(summary.block), summary.block.level - 1,
                                       take);
                          }
                        }};
  sweep.run(source, span);
}

// Takes barriers one by one, those with the fewest generations first.
//
// A seldom barrier's cause can sum several runs, and has only the id of the worst. A more frequent
// barrier has the others as causes of their own, just before and after the one with that id.
class Repeats {
 public:
  Repeats(std::span<const Source> sources, const Discount& discount)
      : sources_(sources), discount_(discount) {}

  [[nodiscard]] bool empty() const { return charges_.empty(); }

  void add(std::size_t barrier, Span span, bool last) {
    std::map<SumKey, Series> all_series;
    each_delay(sources_[barrier], span, kTopLevel, [&](const Delay& delay) {
      Series& series = all_series[sum_key(delay)];
      if (!match(barrier, delay, last, series)) series.gaps_ns.back() += delay.culprit.excess_ns;
    });
    find_sums(all_series);
    for (auto& [key, series] : all_series) discount_neighbours(series);
  }

 private:
  struct Charge {
    Culprit largest;
    std::size_t barrier = 0;  // Whose record has that,
    Generation generation{};  // and which.
    std::size_t seen_in = 0;  // The latest barrier in which it was found.
    bool summed = false;      // Its record is known to sum several runs.
  };
  struct Match {
    Charge* charge;
    OpId op_id;
    Nanos surplus_ns;  // Of the earlier barrier's cause over this one's.
  };
  // One culprit's delays in a barrier: those that an earlier barrier has too, and the excess of the
  // others before, between and after them.
  struct Series {
    std::vector<Match> matches;
    std::vector<Nanos> gaps_ns{0};

    [[nodiscard]] bool may_sum(std::size_t at) const {
      return matches[at].surplus_ns > 0 && (gaps_ns[at] > 0 || gaps_ns[at + 1] > 0);
    }
  };

  bool match(std::size_t barrier, const Delay& delay, bool last, Series& series) {
    const DelayKey key{delay.op_id, delay.culprit.node, delay.peer, delay.culprit.kind};
    const Charge own{delay.culprit, barrier, delay.generation, barrier};
    // One run can have a cause of each scope, and two barriers may also differ about a run's scope.
    const auto [first, end] = charges_.equal_range(key);
    const auto found = std::ranges::min_element(first, end, {}, [&](const auto& one) {
      return std::pair(one.second.seen_in == barrier,
                       one.second.largest.scope != own.largest.scope);
    });
    if (found == end || found->second.seen_in == barrier) {
      if (!last && (found == end || found->second.largest.scope != own.largest.scope))
        charges_.emplace(key, own);
      return false;
    }
    Charge& charge = found->second;
    charge.seen_in = barrier;
    const Nanos surplus_ns = charge.largest.excess_ns - delay.culprit.excess_ns;
    discount_(surplus_ns < 0 ? std::exchange(charge, own).largest : delay.culprit);
    series.matches.push_back({&charge, delay.op_id, surplus_ns});
    series.gaps_ns.push_back(0);
    return true;
  }

  // Summaries do not have the count of runs, so the records are read where it matters.
  void find_sums(const std::map<SumKey, Series>& all_series) {
    std::map<std::size_t, std::multimap<Generation, const Match*>> by_barrier;
    for (const auto& [key, series] : all_series) {
      for (std::size_t at = 0; at < series.matches.size(); ++at) {
        const Match& one = series.matches[at];
        if (series.may_sum(at))
          by_barrier[one.charge->barrier].emplace(one.charge->generation, &one);
      }
    }
    for (const auto& [barrier, matches] : by_barrier) {
      const auto note = [&wanted = matches](const Record& record) {
        const auto [first, end] = wanted.equal_range(record.generation);
        record.each_cause([&, from = first, to = end](const Cause& cause) {
          for (auto one = from; one != to; ++one) {
            Charge& charge = *one->second->charge;
            if (cause.op_id == one->second->op_id && cause.node == charge.largest.node &&
                cause.kind == charge.largest.kind) {
              charge.summed = cause.runs > 1;
            }
          }
        });
      };
      Sweep{.level = kEntriesOnly, .walked_only = true, .saved = note}.run(
          sources_[barrier], {matches.begin()->first, matches.rbegin()->first + 1});
    }
  }

  void discount_neighbours(Series& series) {
    for (std::size_t at = 0; at < series.matches.size(); ++at) {
      Match& one = series.matches[at];
      if (!one.charge->summed || !series.may_sum(at)) continue;
      Culprit repeated = one.charge->largest;
      repeated.excess_ns = 0;
      for (Nanos& gap_ns : std::span(series.gaps_ns).subspan(at, 2)) {
        const Nanos part_ns = std::clamp<Nanos>(gap_ns, 0, one.surplus_ns - repeated.excess_ns);
        gap_ns -= part_ns;
        repeated.excess_ns += part_ns;
      }
      one.charge->largest.excess_ns -= repeated.excess_ns;
      discount_(repeated);
    }
  }

  std::span<const Source> sources_;
  const Discount& discount_;
  std::unordered_multimap<DelayKey, Charge, DelayHash> charges_;
};

}  // namespace

void find_repeats(std::span<const Source> sources, std::span<const Span> spans,
                  const Discount& discount) {
  std::vector<std::size_t> order(sources.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, {}, [&](std::size_t i) { return spans[i].size(); });
  Repeats repeats(sources, discount);
  for (const std::size_t barrier : order) {
    const bool longest = barrier == order.back();
    if (longest && repeats.empty()) return;
    repeats.add(barrier, spans[barrier], longest);
  }
}

}  // namespace lastin::query
