#include "blame/cause.h"

#include <algorithm>
#include <limits>
#include <utility>

namespace lastin {
namespace {

// A shorter stall in the tree can swap two nearly tied arrivals, and says little about the step.
constexpr Nanos kDecisiveStallNs = kMilli;
// A later path reaches a pause within a few generations, or not at all.
constexpr std::ptrdiff_t kDelaysKept = 32;
constexpr std::ptrdiff_t kOpsKept = 4'096;

void add_delay(std::vector<CauseSum>& sums, const Outlier& delay, const Label& op,
               std::optional<std::uint32_t> link) {
  const Stall& what = delay.what;
  const std::uint32_t runs = delay.earlier_runs + 1;
  // Unsigned, since a damaged message can hold any times.
  const std::uint64_t typical_ns = static_cast<std::uint64_t>(what.typical_ns) * runs;
  const Cause cause{.kind = what.kind,
                    .node = what.node,
                    .peer = what.peer,
                    .op = op,
                    .duration_ns = static_cast<Nanos>(typical_ns + delay.total_excess_ns()),
                    .typical_ns = static_cast<Nanos>(typical_ns),
                    .link = link,
                    .op_id = delay.op,
                    .runs = runs};
  add_cause(sums, {cause, excess_ns(what)}, std::numeric_limits<std::size_t>::max());
}

void add_delays(std::vector<CauseSum>& sums, const Chain& chain, const ChainTail& tail) {
  const std::size_t walked = chain.links.size() - tail.folded.size();
  for (std::uint32_t i = 0; i < walked; ++i) {
    const Link& link = chain.links[i];
    if (link.unusual) {
      const Stall run{CauseKind::op, link.node, link.node, link.duration_ns,
                      link.typical_ns.value_or(0)};
      add_delay(sums, {run, {}, link.op_id}, link.op, i);
    }
    const OpId before = i + 1 < walked ? chain.links[i + 1].op_id : tail.before;
    for (const Stall& stall : link.stalls) add_delay(sums, {stall, {}, before}, link.op, i);
  }
  for (std::size_t i = walked; i < chain.links.size(); ++i) {
    add_delay(sums, tail.folded[i - walked], chain.links[i].op, i);
  }
}

// To the part of a run that its scope has. The node's own is the last, since its peers had ended.
void narrow(TimedDelay& run, Nanos common_ns) {
  const Nanos own_ns = run.excess_ns - common_ns;
  run.excess_ns = run.alike ? common_ns : own_ns;
  (run.alike ? run.to_ns : run.from_ns) = std::max(run.to_ns - own_ns, run.from_ns);
}

// How much of a delay's excess the earlier ones have too.
Nanos overlap_ns(const TimedDelay& delay, std::span<const TimedDelay> earlier, bool on_its_node) {
  Nanos sum_ns = 0;
  for (const TimedDelay& one : earlier) {
    if (on_its_node && one.node != delay.node) continue;
    const Nanos both_ns = std::min(one.to_ns, delay.to_ns) - std::max(one.from_ns, delay.from_ns);
    sum_ns += std::max<Nanos>(std::min({both_ns, one.excess_ns, delay.excess_ns - sum_ns}), 0);
  }
  return sum_ns;
}

void keep_latest(std::vector<TimedDelay>& kept, std::span<const TimedDelay> fresh) {
  kept.insert(kept.end(), fresh.begin(), fresh.end());
  if (std::ssize(kept) > kDelaysKept) kept.erase(kept.begin(), kept.end() - kDelaysKept);
}

}  // namespace

bool choose_cause(Record& record, std::span<const ChainTail> tails, std::size_t waited_chain,
                  const Stalls& way_up) {
  // Then the barrier would have been just as late whatever happened to the nodes ready last.
  const bool only_waited = record.verdict() == Verdict::transit &&
                           std::ranges::any_of(way_up.all(), [](const Stall& stall) {
                             return excess_ns(stall) >= kDecisiveStallNs;
                           });
  std::size_t best_chain = 0;
  Nanos lost_ns = 0;
  for (std::size_t chain = 0; chain < record.chains.size(); ++chain) {
    // A mere tie was neither waited on nor, by the best estimate, last, so it held nothing up.
    if (record.waited_on && chain != waited_chain && (only_waited || chain != 0)) continue;
    std::vector<CauseSum> sums;
    if (chain == waited_chain) {
      // Other barriers' walks cross this one at the arrival that was ready last.
      for (const Stall& stall : way_up.all()) {
        add_delay(sums, {stall, {}, record.chains[0].links[0].op_id},
                  record.chains[chain].links[0].op, {});
      }
    }
    add_delays(sums, record.chains[chain], tails[chain]);
    lost_ns = std::max(lost_ns, tails[chain].lost_ns);
    sums.resize(rank_causes(sums));
    if (sums.empty() || (record.cause && sums[0].cause.excess_ns() <= record.cause->excess_ns())) {
      continue;
    }
    set_causes(record, sums);
    best_chain = chain;
  }
  const auto first = record.chains.begin() + static_cast<std::ptrdiff_t>(best_chain);
  std::rotate(record.chains.begin(), first, first + 1);
  return lost_ns <= (record.cause ? record.cause->excess_ns() : 0);
}

void replace_causes(Record& record, std::span<const CauseSum> kept) {
  record.cause.reset();
  record.other_causes.clear();
  if (!kept.empty()) return set_causes(record, kept);
  const auto first = std::ranges::find(record.chains, record.ready_last,
                                       [](const Chain& one) { return one.links[0].node; });
  if (first != record.chains.end()) std::rotate(record.chains.begin(), first, first + 1);
}

std::vector<TimedDelay> delays_of(const Cause& cause, const Record& record,
                                  const CommonExcess& common) {
  Nanos at_ns = std::max<Nanos>(record.triggered_ns, 0);
  // Bounded, since a damaged message can hold any times.
  const auto go_back = [&](Nanos ns) { return at_ns -= std::clamp<Nanos>(ns, 0, at_ns); };
  record.each_cause([&](const Cause& one) { go_back(one.link ? 0 : one.excess_ns()); });
  if (!cause.link) return {{cause.node, at_ns, record.triggered_ns, cause.excess_ns()}};

  std::vector<TimedDelay> delays;
  OpRef queued;
  const std::vector<Link>& links = record.chains.front().links;
  for (std::uint32_t index = 0; index < links.size(); ++index) {
    const Link& link = links[index];
    // A hog's link has the number of the op before it.
    const OpRef run{link.node, link.op_id};
    const bool hog = std::exchange(queued, run) == run;
    const Nanos ended_ns = at_ns;
    const Nanos began_ns = go_back(link.duration_ns);
    go_back(link.wait_ns);
    if (cause.kind == CauseKind::op && link.unusual && link.node == cause.node &&
        same_op(link.op, cause.op)) {
      const Stall took{.duration_ns = link.duration_ns, .typical_ns = link.typical_ns.value_or(0)};
      TimedDelay delay{cause.node,      began_ns, ended_ns,
                       excess_ns(took), hog,      cause.scope == CauseScope::all,
                       link.op,         index};
      if (const auto part = common.find(index); part != common.end()) narrow(delay, part->second);
      if (delay.excess_ns > 0) delays.push_back(std::move(delay));
    }
    for (const Stall& stall : link.stalls) {
      if (stall.kind != cause.kind || stall.node != cause.node) continue;
      delays.push_back({cause.node, at_ns, began_ns, excess_ns(stall)});
    }
  }
  return delays;
}

Nanos RepeatedPauses::charged_to_op_ns(const TimedDelay& delay, TakenOut* on_others) const {
  Nanos as_hog_ns = 0;
  Nanos elsewhere_ns = 0;
  for (auto earlier = ops_.rbegin(); earlier != ops_.rend() && earlier->to_ns > delay.from_ns;
       ++earlier) {
    const bool here = earlier->node == delay.node;
    const bool same = (here && earlier->hog) || (on_others != nullptr && (!here || delay.hog));
    if (!same || earlier->op != delay.op) continue;
    Nanos shared_ns = std::max<Nanos>(
        std::min(std::min(earlier->to_ns, delay.to_ns) - std::max(earlier->from_ns, delay.from_ns),
                 earlier->excess_ns),
        0);
    if (!here && shared_ns > 0) {
      Nanos& taken_ns = (*on_others)[&*earlier];
      shared_ns = std::min(shared_ns, earlier->excess_ns - taken_ns);
      taken_ns += shared_ns;
    }
    if (earlier->hog) {
      as_hog_ns += shared_ns;
    } else {
      elsewhere_ns = std::max(elsewhere_ns, shared_ns);
    }
  }
  return std::max<Nanos>(std::min(as_hog_ns + elsewhere_ns, delay.excess_ns), 0);
}

bool RepeatedPauses::leave_new_part(Cause& wait, const Record& record,
                                    std::vector<TimedDelay>& fresh) const {
  Nanos repeated_ns = 0;
  for (TimedDelay delay : delays_of(wait, record)) {
    const Nanos part_ns = std::min(
        overlap_ns(delay, waits_, false) + overlap_ns(delay, charged_, false), delay.excess_ns);
    repeated_ns +=
        std::clamp<Nanos>(part_ns, 0, std::max<Nanos>(wait.excess_ns() - repeated_ns, 0));
    if (part_ns >= delay.excess_ns) continue;
    // What is new of it is its end.
    delay.excess_ns -= part_ns;
    if (part_ns > 0) delay.from_ns = std::max(delay.from_ns, delay.to_ns - delay.excess_ns);
    fresh.push_back(std::move(delay));
  }
  if (repeated_ns > 0 && repeated_ns > wait.excess_ns() - wait.excess_ns() / 10) return false;
  wait.duration_ns -= repeated_ns;
  return true;
}

void RepeatedPauses::remove_from(Record& record, const CommonExcess& common) {
  if (!record.cause) return;
  std::vector<CauseSum> kept;
  std::vector<TimedDelay> fresh;
  std::vector<TimedDelay> waits;
  std::vector<TimedDelay> ops;
  TakenOut taken_out;
  record.each_cause([&](Cause cause) {
    const bool op = cause.kind == CauseKind::op;
    if (!op && !cause.charged_to_node()) {
      if (leave_new_part(cause, record, waits)) kept.push_back({cause});
      return;
    }
    const std::vector<TimedDelay> delays = delays_of(cause, record, common);
    Nanos repeated_ns = 0;
    Nanos op_ns = 0;
    Nanos taken_off_ns = 0;
    for (const TimedDelay& delay : delays) {
      if (cause.charged_to_node()) repeated_ns += overlap_ns(delay, charged_, true);
      if (!op) continue;
      const Nanos anywhere_ns = charged_to_op_ns(delay, &taken_out);
      op_ns += anywhere_ns;
      taken_off_ns += delay.alike ? anywhere_ns : charged_to_op_ns(delay, nullptr);
    }
    if (std::max(repeated_ns, op_ns) > cause.excess_ns() - cause.excess_ns() / 10) return;
    // An op that ran much longer than a pause was slow by itself.
    cause.duration_ns -= op ? taken_off_ns : repeated_ns;
    // A node's own cause stays the sum of its links. What others had meanwhile was typical then.
    // Runs are placed back from their triggers, so a slight overlap may be none.
    if (op_ns - taken_off_ns >= std::max(kLeastJudgedNs, cause.excess_ns() / 10))
      cause.typical_ns += op_ns - taken_off_ns;
    if (cause.charged_to_node()) fresh.insert(fresh.end(), delays.begin(), delays.end());
    if (op) ops.insert(ops.end(), delays.begin(), delays.end());
    kept.push_back({cause});
  });
  keep_latest(charged_, fresh);
  keep_latest(waits_, waits);
  std::ranges::sort(ops, {}, &TimedDelay::to_ns);
  for (TimedDelay& delay : ops) {
    ops_.insert(std::ranges::upper_bound(ops_, delay.to_ns, {}, &TimedDelay::to_ns),
                std::move(delay));
  }
  while (std::ssize(ops_) > kOpsKept) ops_.pop_front();

  std::ranges::stable_sort(kept, std::greater{}, &CauseSum::worst_ns);
  replace_causes(record, kept);
}

}  // namespace lastin
