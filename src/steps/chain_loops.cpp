#include "steps/chain_loops.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <set>

namespace lastin {
namespace {

constexpr std::size_t kLeastLoopRuns = 4;
constexpr double kLeastOpShare = 0.1;
// Calls and the shortest ops are listed only if they happen to be long, so counts of links vary.
constexpr double kLeastMoreLinks = 1.15;

Nanos calm_work_ns(const Link& link) {
  return link.unusual ? std::min(link.duration_ns, link.typical_ns.value_or(link.duration_ns))
                      : link.duration_ns;
}

// Consecutive links of one chain.
struct ChainLoop {
  std::size_t begin = 0;
  std::size_t end = 0;
  std::size_t turns = 0;
  std::set<std::uint64_t> ops;  // Those that repeat, by hash.

  [[nodiscard]] double links() const { return static_cast<double>(end - begin); }
  // It may go on in the fold.
  [[nodiscard]] bool is_open(const Chain& chain) const {
    return chain.fold &&
           walked_links(chain).size() - end <= 2 * (end - begin) / std::max<std::size_t>(turns, 1);
  }
};

std::vector<ChainLoop> runs_by_op(std::span<const Link> links) {
  std::map<std::uint64_t, ChainLoop> by_op;
  for (std::size_t i = 0; i < links.size(); ++i) {
    if (is_call(links[i])) continue;
    const std::uint64_t op = links[i].op.hash();
    ChainLoop& runs = by_op.try_emplace(op, ChainLoop{i, i, 0, {op}}).first->second;
    runs.end = i + 1;
    ++runs.turns;
  }
  std::vector<ChainLoop> all;
  all.reserve(by_op.size());
  for (auto& [op, runs] : by_op) all.push_back(std::move(runs));
  std::ranges::sort(all, {}, &ChainLoop::begin);
  return all;
}

void join(ChainLoop& loop, const ChainLoop& more) {
  if (loop.ops.empty()) loop.begin = more.begin;
  loop.end = std::max(loop.end, more.end);
  loop.turns = std::max(loop.turns, more.turns);
  loop.ops.insert(more.ops.begin(), more.ops.end());
}

std::vector<ChainLoop> loops_in(std::span<const Link> links) {
  std::vector<ChainLoop> loops;
  for (const ChainLoop& runs : runs_by_op(links)) {
    if (runs.turns < kLeastLoopRuns) continue;
    if (loops.empty() || runs.begin >= loops.back().end) loops.emplace_back();
    join(loops.back(), runs);
  }
  return loops;
}

// What another chain has of it.
ChainLoop same_loop(const ChainLoop& loop, std::span<const Link> links) {
  ChainLoop same;
  for (const ChainLoop& runs : runs_by_op(links)) {
    if (loop.ops.contains(*runs.ops.begin())) join(same, runs);
  }
  return same;
}

double all_links(const Chain& chain) {
  return static_cast<double>(chain.links.size() + chain.fold.value_or(Fold{}).links);
}

LongerLoop with_extra_links(const Chain& chain, const ChainLoop& loop, double extra, double usual) {
  const std::span<const Link> links =
      walked_links(chain).subspan(loop.begin, loop.end - loop.begin);
  Nanos time_ns = 0;
  for (const Link& link : links) {
    time_ns += calm_work_ns(link) + link.wait_ns;
    for (const Stall& stall : link.stalls) time_ns -= stall.duration_ns - stall.typical_ns;
  }
  const double link_ns = static_cast<double>(std::max<Nanos>(time_ns, 0)) / loop.links();
  const auto is_elsewhere = [&](const Link& link) { return link.node != links.front().node; };
  return {op_shares(links),
          loop.begin,
          std::ranges::none_of(links, is_elsewhere),
          static_cast<std::uint32_t>(
              std::lround(static_cast<double>(loop.turns) * (usual + extra) / loop.links())),
          std::llround(usual * link_ns),
          std::llround(extra * link_ns)};
}

}  // namespace

std::span<const Link> walked_links(const Chain& chain) {
  const auto last = std::ranges::find(chain.links, DelayedBy::folded, &Link::delayed_by);
  return {chain.links.begin(), last == chain.links.end() ? last : last + 1};
}

std::optional<Nanos> end_of_run_ns(const Record& record, const Cause& cause) {
  if (!cause.link || record.chains.empty()) return std::nullopt;
  const std::span<const Link> links = walked_links(record.chains.front());
  if (*cause.link >= links.size()) return std::nullopt;
  Nanos end_ns = record.triggered_ns;
  for (const Link& later : links.first(*cause.link)) end_ns -= later.duration_ns + later.wait_ns;
  return end_ns;
}

std::vector<OpShare> op_shares(std::span<const Link> links) {
  std::vector<OpShare> ops;
  for (const Link& link : links) {
    if (is_call(link) || calm_work_ns(link) <= 0) continue;
    const auto known = std::ranges::find(ops, link.op, &OpShare::op);
    (known != ops.end() ? *known : ops.emplace_back(OpShare{link.op})).share +=
        static_cast<double>(calm_work_ns(link));
  }
  if (ops.empty()) return {};
  std::ranges::stable_sort(ops, std::greater(), &OpShare::share);
  std::erase_if(
      ops, [least = kLeastOpShare * ops[0].share](const OpShare& op) { return op.share < least; });
  double sum = 0;
  for (const OpShare& op : ops) sum += op.share;
  for (OpShare& op : ops) op.share /= sum;
  return ops;
}

std::optional<LongerLoop> longer_loop(const Chain& chain, const Chain& usual) {
  if (usual.fold && usual.fold->links == 0) return std::nullopt;
  const double more = all_links(chain) - all_links(usual);
  std::optional<LongerLoop> longest;
  const auto take = [&](const ChainLoop& loop, double extra, double before) {
    if (before + extra < kLeastMoreLinks * before || extra < 2) return;
    LongerLoop found = with_extra_links(chain, loop, extra, before);
    if (!found.ops.empty() && (!longest || found.extra_ns > longest->extra_ns))
      longest = std::move(found);
  };
  const std::vector<ChainLoop> loops = loops_in(walked_links(chain));
  std::vector<const ChainLoop*>
      hidden;  // The usual chain's fold may have any number of their turns.
  for (const ChainLoop& loop : loops) {
    const ChainLoop same = same_loop(loop, walked_links(usual));
    const bool is_hidden = usual.fold && (same.ops.empty() || same.is_open(usual));
    // One that the usual step lacks is seldom work, which need not be all ranks'.
    if (same.ops.empty() && !is_hidden) continue;
    if (is_hidden) hidden.push_back(&loop);
    const double most = same.links() + (is_hidden ? static_cast<double>(usual.fold->links) : 0);
    if (loop.links() < kLeastMoreLinks * most || same.ops.empty()) continue;
    if (loop.is_open(chain)) {
      take(loop, std::max(more, loop.links() - most), most);
    } else {
      const double extra =
          is_hidden ? std::clamp(more, loop.links() - most, loop.links()) : loop.links() - most;
      take(loop, extra, loop.links() - extra);
    }
  }
  if (!longest && !chain.fold && hidden.size() == 1 && more < hidden[0]->links() - kLeastLoopRuns)
    take(*hidden[0], more, hidden[0]->links() - more);
  return longest;
}

// A loop that one rank turns alone gives it a lead, beyond any that it has in every step or by its
// known delays. Those before the loop may have been waited out before it, or not.
Turned who_turned(const Record& record, const LongerLoop& loop, Nanos lost_ns,
                  std::span<const Record* const> usual) {
  const NodeId node = record.chains.front().links[loop.link].node;
  if (!loop.on_one_rank || node != record.ready_last) return Turned::all;
  Nanos usual_margin_ns = 0;
  std::map<std::uint64_t, Nanos> in_usual_margin_ns;  // Its causes there, by the op's hash.
  const auto is_its_own = [&](const Cause& known) {
    return known.node == node && known.scope == CauseScope::node;
  };
  for (const Record* path : usual.first(3 * usual.size() / 4)) {
    if (path->ready_last != node) continue;
    usual_margin_ns = std::max(usual_margin_ns, path->margin_ns.value_or(0));
    path->each_cause([&](const Cause& known) {
      Nanos& most_ns = in_usual_margin_ns[known.op.hash()];
      if (is_its_own(known)) most_ns = std::max(most_ns, known.excess_ns());
    });
  }
  Nanos lead_ns = record.margin_ns.value_or(0) - usual_margin_ns;
  Nanos earlier_ns = 0;
  record.each_cause([&](const Cause& known) {
    if (!is_its_own(known)) return;
    const Nanos new_ns =
        std::max<Nanos>(known.excess_ns() - in_usual_margin_ns[known.op.hash()], 0);
    if (known.link && *known.link < loop.link) {
      lead_ns -= new_ns;
    } else {
      earlier_ns += new_ns;
    }
  });
  if (2 * (lead_ns - earlier_ns) > lost_ns) return Turned::one_rank;
  return 2 * lead_ns > lost_ns ? Turned::cannot_tell : Turned::all;
}

std::optional<Cause> one_ranks_new_loop(const Chain& chain, const Chain& usual, Nanos lost_ns) {
  const std::vector<ChainLoop> loops = loops_in(walked_links(chain));
  if (loops.empty() || !loops.back().is_open(chain)) return std::nullopt;
  const ChainLoop& loop = loops.back();
  if (!same_loop(loop, usual.links).ops.empty()) return std::nullopt;
  const double in_all = loop.links() + static_cast<double>(chain.fold.value().links);
  const LongerLoop whole = with_extra_links(chain, loop, in_all, 0);
  if (whole.ops.empty() || 4 * std::abs(whole.extra_ns - lost_ns) > lost_ns) return std::nullopt;
  std::optional<Cause> listed;
  int compared = 0;
  int alone = 0;
  for (const Link& link : walked_links(chain).subspan(loop.begin, loop.end - loop.begin)) {
    if (link.op != whole.ops[0].op || link.unusual) continue;
    if (!listed)
      listed = {.node = link.node, .peer = link.node, .op = link.op, .runs = whole.turns};
    if (link.node != listed->node || !link.typical_ns) return std::nullopt;
    listed->duration_ns += link.duration_ns;
    listed->typical_ns += *link.typical_ns;
    if (!link.activity || !link.activity->peers_ns) continue;
    ++compared;
    alone += 2 * *link.activity->peers_ns <= link.duration_ns ? 1 : 0;
  }
  if (!listed || listed->duration_ns < 2 * listed->typical_ns || alone < 2 ||
      3 * alone <= 2 * compared) {
    return std::nullopt;
  }
  for (Nanos* time_ns : {&listed->duration_ns, &listed->typical_ns})
    *time_ns = std::llround(static_cast<double>(*time_ns) * in_all / loop.links());
  return listed;
}

}  // namespace lastin
