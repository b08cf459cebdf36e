#include "query/costs/charged_once.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <limits>
#include <map>
#include <numeric>
#include <set>

#include "query/costs/side_by_side.h"
#include "record/same_op.h"

namespace lastin::query {
namespace {

// Two chains place a time only roughly alike, so a smaller rest of a charge is none.
constexpr Nanos kLeastRestPart = 10;
constexpr Nanos kEndOfTimeNs = std::numeric_limits<Nanos>::max();

struct BarrierCharge : TimedCharge {
  std::uint32_t barrier = 0;
  Generation generation{};
  // Charges are settled in turns, each of one barrier, and a turn holds each earlier one against
  // its own only once.
  std::uint32_t turn = 0;
  std::uint32_t held_in = 0;
  Nanos held_ns = 0;
};

void read_charges(const Source& source, Span span, int level, std::uint32_t barrier,
                  std::vector<BarrierCharge>& charges) {
  const auto of_record = [&](const Record& record) {
    for (TimedCharge& charge : timed_charges(record, source.run->mpi))
      charges.push_back({std::move(charge), barrier, record.generation});
  };
  const auto of_summary = [&](const Summary& summary) {
    if (has_causes(summary.tallies))
      read_charges(source, span_of(summary.block), summary.block.level - 1, barrier, charges);
  };
  const Sweep sweep{.level = level,
                    .detail = Detail::with_chains,
                    .part = SummaryPart::cells_and_ops,
                    .walked_only = true,
                    .saved = of_record,
                    .summary = of_summary};
  sweep.run(source, span);
}

class Union {
 public:
  // The charges must outlive it.
  Union(std::span<const Source> sources, std::span<const Window> windows,
        std::vector<BarrierCharge>& charges)
      : sources_(sources), charges_(charges), places_(coupled_places(sources, windows)) {
    std::vector<std::size_t> ranks(sources.size());
    std::vector<std::size_t> barriers(sources.size());
    std::iota(barriers.begin(), barriers.end(), 0);
    std::ranges::stable_sort(barriers, std::greater(),
                             [&](std::size_t i) { return claim_to_be_main(windows[i].progress); });
    for (std::size_t rank = 0; rank < barriers.size(); ++rank) ranks[barriers[rank]] = rank;
    const auto turn_of = [&](const BarrierCharge& one) {
      const Culprit& who = one.culprit;
      // Of barriers that are each used once, the later ones' folds hold the earlier ones'.
      const Nanos reach_ns =
          one.folded && windows[one.barrier].settled.size() == 1 ? one.period.to_ns : 0;
      return std::tuple(one.folded,
                        who.kind != CauseKind::op && !is_charged_to_node(who.kind, who.scope),
                        !members(one).contains(who.node), reach_ns, ranks[one.barrier]);
    };
    for (BarrierCharge& charge : charges) in_turns_.push_back(&charge);
    by_run_ = by_time_ = in_turns_;
    std::map<decltype(turn_of(charges[0])), std::uint32_t> turns;
    for (const BarrierCharge& charge : charges) turns.try_emplace(turn_of(charge));
    for (std::uint32_t turn = 0; auto& [key, number] : turns) number = ++turn;
    for (BarrierCharge& charge : charges) charge.turn = turns.at(turn_of(charge));
    std::ranges::stable_sort(in_turns_, {}, &BarrierCharge::turn);
    std::erase_if(by_run_, [](const BarrierCharge* one) { return one->run == OpId{}; });
    std::ranges::stable_sort(by_run_, {}, run_key);
    std::ranges::stable_sort(by_time_, {}, time_key);
  }

  // Leaves each charge with the time that no earlier turn has.
  void settle() {
    for (BarrierCharge* charge : in_turns_) {
      const Nanos rest_ns = rest_of(*charge);
      Nanos& excess_ns = charge->culprit.excess_ns;
      excess_ns = rest_ns < excess_ns / kLeastRestPart ? 0 : rest_ns;
    }
    share_side_by_side();
  }

 private:
  static std::tuple<OpId, NodeId, CauseKind, NodeId> run_key(const BarrierCharge* one) {
    return {one->run, one->culprit.node, one->culprit.kind, one->peer};
  }
  // Among charges of like length, those that overlap a period follow each other.
  static std::pair<int, Nanos> time_key(const BarrierCharge* one) {
    return {std::bit_width(static_cast<std::uint64_t>(one->period.length_ns())), one->period.to_ns};
  }

  [[nodiscard]] const NodeSet& members(const BarrierCharge& charge) const {
    return sources_[charge.barrier].log.info.members;
  }
  [[nodiscard]] const CoupledPlace* place_of(const BarrierCharge& charge) const {
    const auto found = places_.find(charge.culprit.node);
    return found == places_.end() ? nullptr : &found->second;
  }

  // How much of the earlier charge is the same time as the other, by their periods.
  [[nodiscard]] Nanos same_time_ns(const BarrierCharge& earlier, const BarrierCharge& one) const {
    const Culprit& a = earlier.culprit;
    const Culprit& b = one.culprit;
    const Nanos overlap_ns = earlier.period.within(one.period).length_ns();
    const auto meet = [&] { return members(earlier).without(members(one)) != members(earlier); };
    if (earlier.folded || one.folded) {
      // All that is known of a fold's runs is whose they were.
      if (a.kind != b.kind || (a.kind == CauseKind::op && !same_op(a.op, b.op))) return 0;
      const bool of_nodes =
          is_charged_to_node(a.kind, a.scope) && is_charged_to_node(b.kind, b.scope);
      return a.node == b.node || (!of_nodes && meet()) ? earlier.part_in_ns(one.period) : 0;
    }
    if (a.node == b.node) return overlap_ns;
    if (overlap_ns <= std::max(a.excess_ns, b.excess_ns) / 2) return 0;
    const CoupledPlace* const place = place_of(earlier);
    const CoupledPlace* const other = place_of(one);
    const bool shared = place != nullptr && other != nullptr && place->group == other->group &&
                        place->component != other->component;
    return !shared && meet() ? overlap_ns : 0;
  }

  Nanos rest_of(const BarrierCharge& charge) {
    Nanos rest_ns = charge.culprit.excess_ns;
    const auto hold_against = [&](BarrierCharge& earlier, auto same_ns) {
      if (earlier.turn >= charge.turn || earlier.barrier == charge.barrier ||
          earlier.culprit.excess_ns == 0)
        return;
      if (std::exchange(earlier.held_in, charge.turn) != charge.turn) earlier.held_ns = 0;
      const Nanos part_ns =
          std::min({rest_ns, earlier.culprit.excess_ns - earlier.held_ns, same_ns()});
      earlier.held_ns += part_ns;
      rest_ns -= part_ns;
    };
    if (charge.turn == 1) return rest_ns;
    for (auto same = std::ranges::lower_bound(by_run_, run_key(&charge), {}, run_key);
         same != by_run_.end() && run_key(*same) == run_key(&charge) && rest_ns > 0; ++same) {
      // An op that kept a worker has the number of the one that queued.
      if (charge.culprit.kind != CauseKind::op || same_op((*same)->culprit.op, charge.culprit.op))
        hold_against(**same, [&] { return rest_ns; });
    }
    for (auto next = by_time_.begin(); next != by_time_.end() && rest_ns > 0;) {
      const int width = time_key(*next).first;
      const auto beyond = [&](Nanos to_ns) {
        return std::ranges::upper_bound(next, by_time_.end(), std::pair(width, to_ns), {},
                                        time_key);
      };
      const auto longest_ns = static_cast<Nanos>((std::uint64_t{1} << width) - 1);
      const auto end = beyond(add_times(charge.period.to_ns, longest_ns));
      for (auto one = beyond(charge.period.from_ns); one < end && rest_ns > 0; ++one)
        hold_against(**one, [&] { return same_time_ns(**one, charge); });
      next = beyond(kEndOfTimeNs);
    }
    return rest_ns;
  }

  void share_side_by_side() {
    std::map<std::size_t, std::multimap<Nanos, BarrierCharge*>> groups;
    for (BarrierCharge& charge : charges_) {
      const CoupledPlace* const place = place_of(charge);
      if (place == nullptr || charge.folded || charge.culprit.excess_ns == 0) continue;
      groups[place->group].insert(
          {{charge.period.from_ns, &charge}, {charge.period.to_ns, &charge}});
    }
    for (const auto& [group, ends] : groups) {
      std::map<BarrierCharge*, Nanos> under_way;  // With what the others' shares cover.
      Nanos since_ns = 0;
      for (const auto& [at_ns, changed] : ends) {
        std::set<std::size_t> delayed;
        for (const auto& [charge, covered_ns] : under_way)
          delayed.insert(place_of(*charge)->component);
        for (auto& [charge, covered_ns] : under_way) {
          const Nanos part_ns = charge->part_in_ns({since_ns, at_ns});
          covered_ns += part_ns - part_ns / std::ssize(delayed);
        }
        if (const auto [one, began] = under_way.try_emplace(changed); !began) {
          changed->culprit.excess_ns -= std::min(one->second, changed->culprit.excess_ns);
          under_way.erase(one);
        }
        since_ns = at_ns;
      }
    }
  }

  std::span<const Source> sources_;
  std::vector<BarrierCharge>& charges_;
  std::map<NodeId, CoupledPlace> places_;
  std::vector<BarrierCharge*> in_turns_;
  std::vector<BarrierCharge*> by_run_;
  std::vector<BarrierCharge*> by_time_;
};

// Other barriers can begin sooner than the main one and end later, which its ends then stand for.
Period time_of(const Source& main, Span all, Span part) {
  if (part.empty() && !all.empty()) return {};
  const auto start_ns = [&](Generation at) {
    return at == all.end ? kEndOfTimeNs : period_of(main, {all.from, at}).to_ns;
  };
  return {part.from <= all.from ? 0 : start_ns(part.from), start_ns(std::max(part.end, all.from))};
}

Span under_way_in(const Source& source, Span all, Period period) {
  const auto ending_after = [&](Nanos time_ns) {
    const std::optional<Record> found = first_saved_after(source, all, time_ns);
    return found ? found->generation : all.end;
  };
  return all.within({period.from_ns == 0 ? all.from : ending_after(period.from_ns),
                     period.to_ns == kEndOfTimeNs ? all.end : ending_after(period.to_ns) + 1});
}

// With all the time of the generations that are under way in it, since a fold is settled whole.
Period widened(std::span<const Source> sources, std::span<const Window> windows, Period period) {
  Period wider = period;
  for (std::size_t i = 0; i < sources.size(); ++i) {
    const Period own = period_of(sources[i], under_way_in(sources[i], windows[i].settled, period));
    if (own.length_ns() > 0)
      wider = {std::min(wider.from_ns, own.from_ns), std::max(wider.to_ns, own.to_ns)};
  }
  return wider;
}

// `span` is of the main barrier.
void charge_span(std::span<const Source> sources, std::span<const Window> windows, Span span,
                 const TakeCharged& take) {
  // In a pipeline, a delay lies some generations before the one that it holds up.
  constexpr std::uint64_t kMostOpen = 256;
  const std::size_t main = main_barrier(windows);
  const Period period = time_of(sources[main], windows[main].settled, span);
  const Period around = widened(sources, windows, widened(sources, windows, period));
  std::vector<BarrierCharge> charges;
  for (std::uint32_t barrier = 0; barrier < sources.size(); ++barrier) {
    const auto read = [&](Span part) {
      std::vector<BarrierCharge> found;
      read_charges(sources[barrier], part, kTopLevel, barrier, found);
      return found;
    };
    const Span all = windows[barrier].settled;
    if (all.empty()) continue;
    // About as long as so many of the main barrier's.
    const std::uint64_t margin = 2 + all.size() / (1 + windows[main].settled.size() / kMostOpen);
    Span near = under_way_in(sources[barrier], all, around);
    if (barrier == main && !span.empty()) near = near.with(span);
    near = {Generation{raw(near.from) - std::min(margin, near.from - all.from)},
            near.end + std::min(margin, all.end - near.end)};
    for (std::vector<BarrierCharge>& part : sums_of_parts(near, read))
      std::ranges::move(std::exchange(part, {}), std::back_inserter(charges));
  }
  if (charges.empty()) return;
  Union(sources, windows, charges).settle();

  std::vector<Culprit> culprits;
  for (auto one = charges.begin(); one != charges.end(); ++one) {
    const bool in_span = span.holds(one->generation);
    const Nanos part_ns =
        one->barrier == main ? (in_span ? one->culprit.excess_ns : 0) : one->part_in_ns(period);
    const auto same_record = [&](auto other) {
      return other->barrier == one->barrier && other->generation == one->generation;
    };
    if (one == charges.begin() || !same_record(one - 1) || one[-1].cause != one->cause) {
      culprits.push_back(one->culprit);
      culprits.back().excess_ns = 0;
    }
    culprits.back().excess_ns += part_ns;
    if (one + 1 != charges.end() && same_record(one + 1)) continue;
    std::erase_if(culprits, [](const Culprit& culprit) { return culprit.excess_ns == 0; });
    if (!culprits.empty()) take(one->barrier, one->generation, culprits);
    culprits.clear();
  }
}

}  // namespace

void charge_once(std::span<const Source> sources, Range range, const TakeCharged& take,
                 std::uint64_t at_once) {
  const std::vector<Window> windows = resolve_all(sources, {});
  const std::size_t main = main_barrier(windows);
  const Span all = windows[main].settled;
  Span left = resolve(sources[main], range).settled.within(all);
  while (left.size() > at_once) {
    // It takes in the generations that must be read anyway.
    const Period least = time_of(sources[main], all, {left.from, left.from + at_once});
    const Span read = under_way_in(sources[main], all, widened(sources, windows, least));
    const Generation end = std::max(read.end, left.from + at_once);
    if (end >= left.end) break;
    charge_span(sources, windows, {left.from, end}, take);
    left.from = end;
  }
  charge_span(sources, windows, left, take);
}

}  // namespace lastin::query
