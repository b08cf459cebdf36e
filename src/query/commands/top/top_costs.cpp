// `top --by node`, `host` and `op`: the causes' excess, each delay once, and the standing excess.
#include <algorithm>
#include <cmath>
#include <map>

#include "query/commands/top/top.h"
#include "query/costs/charged_once.h"
#include "query/costs/coupling.h"
#include "query/costs/more_runs.h"
#include "query/costs/standing_charges.h"
#include "query/read/host_steps.h"
#include "query/read/sweep.h"
#include "query/read/words.h"
#include "query/steps/exact_stretches.h"
#include "query/steps/step_source.h"
#include "query/totals/lead_in.h"

namespace lastin::query {
namespace {

constexpr std::uint64_t kFewestForAlways = 10;

// A node, a host, or an op: the other parts stay empty.
struct Who {
  NodeId node{};
  std::string name;
  CauseKind kind = CauseKind::op;
  std::string source;
  bool operator<(const Who& other) const {
    return std::tie(node, kind, name, source) <
           std::tie(other.node, other.kind, other.name, other.source);
  }
};

struct Cost {
  Nanos lost_ns = 0;
  std::uint64_t steps = 0;
  std::uint64_t named_steps = 0;  // Those of them whose own records have it as a cause.
  // The barrier that it cost most: generations of different barriers do not compare.
  const Source* source = nullptr;
  Blame blame;
  std::uint64_t saved = 0;
  Nanos total_ns = 0;
  Nanos standing_ns = 0;
  Nanos drift_ns = 0;
  bool usual = false;                   // Those two are most of it.
  std::optional<StandingExcess> drift;  // If that is the largest part.
  Nanos drift_in_causes_ns = 0;
  bool in_spells = false;  // Most steps have little of its standing excess.
  Nanos shadow_ns = 0;
  Nanos all_standing_ns = 0;
  Span also_in;  // Where a lesser standing excess or drift lay, beside the causes of `blame`.

  [[nodiscard]] Nanos gain_ns() const { return std::max<Nanos>(lost_ns - shadow_ns, 0); }
};

Who who_is(const Source& source, NodeId node, By by) {
  return by == By::node ? Who{node} : Who{{}, std::string(source.host_of(node))};
}

Who who_is(CauseKind kind, const Label& op) {
  if (kind != CauseKind::op) return {.kind = kind};
  return {{}, std::string(op.name()), kind, std::string(op.source())};
}

std::map<Who, Blame> blames(const Source& source, Span span, const Tallies& tallies, By by) {
  std::map<Who, Blame> all;
  if (by == By::op) {
    for (const OpTally& tally : tallies.ops) {
      if (tally.blame.steps > 0) all[who_is(tally.kind, tally.op)] = tally.blame;
    }
    return all;
  }
  for (const NodeTally& tally : tallies.nodes)
    all[who_is(source, tally.node, by)].merge(tally.blame);
  if (all.size() < tallies.nodes.size()) {
    for (const auto& [host, steps] : steps_by_host(source, span))
      all.at({{}, std::string(host)}).steps = steps;
  }
  return all;
}

// The excess of the causes that no node is charged for.
Nanos uncharged_ns(const Tallies& tallies) {
  Nanos sum_ns = 0;
  for (const OpTally& tally : tallies.ops) sum_ns = add_times(sum_ns, tally.blame.excess_ns);
  for (const NodeTally& tally : tallies.nodes) sum_ns = add_times(sum_ns, -tally.blame.excess_ns);
  return sum_ns;
}

Nanos excess_of_kind_ns(const Tallies& tallies, CauseKind kind) {
  const auto found = std::ranges::find(tallies.ops, kind, &OpTally::kind);
  return found == tallies.ops.end() ? 0 : found->blame.excess_ns;
}

// One of its many ops may always be a little slower than its peers', and another quicker.
bool is_trifle(const Cost& cost) {
  constexpr Nanos kTriflePart = 500;
  return std::max(cost.lost_ns, cost.all_standing_ns) < cost.total_ns / kTriflePart;
}

// Larger delays can keep a node that is always slow off the path for most of the time.
bool is_steady(const Cost& cost) {
  return !cost.in_spells || 2 * cost.all_standing_ns > cost.lost_ns;
}

// A node that is always slow is often hidden in the jitter, and then has a standing excess too:
// with that, a quarter of the steps is enough. A short spell counts as one-off.
std::string_view pattern(const Cost& cost) {
  const Blame& blame = cost.blame;
  const std::uint64_t saved = cost.saved;
  const std::uint64_t quarters = cost.standing_ns > cost.lost_ns / 8 && is_steady(cost) ? 1 : 3;
  const std::uint64_t spread = blame.last - blame.first + 1;
  if (blame.steps >= kFewestForAlways && 4 * blame.steps >= quarters * saved && 2 * spread >= saved)
    return "always";
  const bool one_spell = spread <= 2 * blame.steps && 10 * blame.steps <= saved;
  return cost.also_in.empty() && (blame.steps == 1 || one_spell) ? "one-off" : "recurring";
}

std::string_view usual_pattern(const Cost& cost) {
  if (cost.drift_ns > cost.standing_ns) return cost.drift ? "drift" : "recurring";
  if (cost.steps <= 1) return "one-off";
  const bool throughout =
      2 * (cost.blame.last - cost.blame.first + 1) >= cost.saved && is_steady(cost);
  return throughout && cost.saved >= kFewestForAlways && !is_trifle(cost) ? "always" : "recurring";
}

Json cost_json(const Who& who, const Cost& cost, By by) {
  const Source& source = *cost.source;
  Json row = {{"run", source.run->name}};
  if (by == By::node) {
    row["node"] = who.node;
    row["gain_ns"] = cost.gain_ns();
    row["all_standing_ns"] = cost.all_standing_ns;
    row["host"] = text_or_null(source.host_of(who.node));
  } else if (by == By::host) {
    const auto host = std::ranges::find(source.run->hosts, who.name, &HostInfo::name);
    row["host"] = text_or_null(who.name);
    row["nodes"] = host == source.run->hosts.end() ? "" : host->nodes.to_string();
  } else {
    row["kind"] = word(who.kind);
    row["op"] = who.kind == CauseKind::op ? Json(who.name) : Json();
    row["source"] = text_or_null(who.source);
  }
  const Blame& blame = cost.blame;
  const Span steps = cost.also_in.with({blame.first, blame.last + 1});
  Json worst = {{"generation", blame.worst_at}};
  worst.update(culprit_json(blame.worst));
  if (cost.drift) {
    worst["early_ns"] = std::llround(cost.drift->early_ns);
    worst["late_ns"] = std::llround(cost.drift->late_ns);
  }
  const double share = static_cast<double>(std::min(blame.excess_ns, cost.lost_ns)) /
                       static_cast<double>(std::max<Nanos>(cost.total_ns, 1));
  row.update({{"lost_ns", cost.lost_ns},
              {"steps", cost.steps},
              {"named_steps", std::min(cost.named_steps, cost.steps)},
              {"barrier", source.barrier()},
              {"of_steps", cost.saved},
              {"share", std::min(share, 1.0)},
              {"pattern", cost.usual ? usual_pattern(cost) : pattern(cost)},
              {"first", steps.from},
              {"last", steps.last()},
              {"worst", std::move(worst)},
              {"usual", cost.usual},
              {"standing_ns", cost.standing_ns},
              {"drift_ns", cost.drift_ns},
              {"drift_in_causes_ns", cost.drift_in_causes_ns}});
  return row;
}

// For each node or host, the op in which its causes had most excess.
std::map<Who, Culprit> main_causes(const CriticalPath& path, const Tallies& tallies, By by) {
  PathShares caused;
  path.each_window([&](const TotalsWindow& window) {
    for (const PathTotals& row : window.path->rows) {
      if (row.caused_ns <= 0 || window.path->kinds[row.op] != PathKind::op) continue;
      caused.at(PathKind::op, row.node, window.ops[row.op]).caused_ns +=
          static_cast<double>(row.caused_ns);
    }
  });
  std::map<Who, Blame> of_ops = blames(path.source(), path.span(), tallies, By::op);
  std::map<Who, Culprit> mains;
  for (const PathShare& share : caused.all()) {
    const Nanos excess_ns = std::llround(share.caused_ns);
    Culprit& main = mains[who_is(path.source(), share.node, by)];
    if (excess_ns <= main.excess_ns) continue;
    // The totals have the time that a node was kept from its core as the op's too.
    const bool own = 2 * of_ops[who_is(CauseKind::op, share.op)].excess_ns >= excess_ns;
    main = {own ? CauseKind::op : CauseKind::relay, share.node, share.op, excess_ns};
  }
  return mains;
}

// The excess of each one's causes in ops, by the path's windows, as a part of `steps`.
std::map<Who, std::vector<Spell>> spells_of_causes(const CriticalPath& path, Span steps, By by) {
  std::map<Who, std::vector<Spell>> spells;
  path.each_window([&](const TotalsWindow& window) {
    const Generation first = window.path->first;
    const Span span = in_proportion({first, first + window.path->generations}, path.span(), steps);
    for (const PathTotals& row : window.path->rows) {
      if (row.caused_ns <= 0 || window.path->kinds[row.op] != PathKind::op) continue;
      spells[by == By::op ? who_is(CauseKind::op, window.ops[row.op])
                          : who_is(path.source(), row.node, by)]
          .push_back({span, static_cast<double>(row.caused_ns)});
    }
  });
  return spells;
}

// Of each one's causes in the generations of those steps. Its runs are those of its worst op in
// each.
struct CausedRuns {
  double excess_ns = 0;
  double runs = 0;
  double steps = 0;  // As many, up to the steps in a generation.
};

std::map<Who, CausedRuns> caused_runs(const BarrierSums& steps, By by) {
  const auto mean_ns = [](const Cell& cell) {
    return std::max(static_cast<double>(cell.total_ns), 1.0) /
           std::max(static_cast<double>(cell.saved), 1.0);
  };
  std::map<Who, CausedRuns> all;
  double steps_in_one = 0;
  const auto add = [&](const Record& record) {
    std::map<Who, std::pair<const Cause*, double>> worst;  // With its op's runs.
    record.each_cause([&](const Cause& cause) {
      if (by != By::op && !cause.charged_to_node()) return;
      const Who who =
          by == By::op ? who_is(cause.kind, cause.op) : who_is(*steps.source, cause.node, by);
      auto& [first, runs] = worst.try_emplace(who, &cause, 0).first->second;
      all[who].excess_ns += record.stands_for * static_cast<double>(cause.excess_ns());
      if (cause.kind == first->kind && cause.op == first->op) runs += cause.runs;
    });
    for (const auto& [who, op] : worst) {
      all[who].runs += record.stands_for * op.second;
      all[who].steps += record.stands_for * std::min(op.second, steps_in_one);
    }
  };
  for (const ExactStretch& stretch : exact_stretches(*steps.source, steps.span)) {
    const SpanSums generations = sum_span(stretch.source, stretch.touched, Detail::without_chains,
                                          SummaryPart::cells_and_ops);
    steps_in_one = std::max(mean_ns(generations.steps) / mean_ns(steps.steps), 1.0);
    Sweep{.level = kEntriesOnly, .walked_only = true, .saved = add}.run(stretch.source,
                                                                        stretch.touched);
  }
  return all;
}

struct FurtherCharges {
  std::map<Who, std::vector<Charge>> charged;
  Nanos uncharged_ns = 0;  // How much of them is charged to no node, and in no step's causes.
  Unexamined unexamined;
};

// A step's causes are what set it apart from the usual step. So they leave out a delay that is in
// every step, which its generations' causes have, and take in some of the standing excess.
FurtherCharges generations_causes(const BarrierSums& steps, By by) {
  if (steps.span.empty()) return {};
  std::map<Who, std::vector<Charge>> charged;
  const RunTotals totals(*steps.source);
  const CriticalPath path(*steps.source, totals, steps.span);
  const Span span = path.span();
  const SpanSums sum = path.sums(Detail::without_chains);
  const std::map<Who, Culprit> mains =
      by == By::op ? std::map<Who, Culprit>() : main_causes(path, sum.tallies, by);
  std::map<Who, std::vector<Spell>> spells = spells_of_causes(path, steps.span, by);
  // Tallies count generations, which will do unless most of those hold several steps.
  std::map<Who, CausedRuns> runs;
  if (2 * steps.steps.saved > 3 * sum.steps.saved) runs = caused_runs(steps, by);
  // A step is dropped with any of its generations, and the others must not count in saved steps.
  const double kept =
      steps.steps.dropped == 0
          ? 1
          : std::min(1.0, static_cast<double>(steps.steps.total_ns) /
                              std::max(static_cast<double>(sum.steps.total_ns), 1.0));
  for (const auto& [who, blame] :
       blames(path.source(), span.within(resolve(path.source(), {}).settled), sum.tallies, by)) {
    // Its worst cause may be a one-off, and then does not stand for the sum.
    const auto main = mains.find(who);
    const bool one_of_many = 2 * blame.worst.excess_ns < blame.excess_ns && main != mains.end();
    const Culprit& worst = one_of_many ? main->second : blame.worst;
    charged[who].push_back(
        {&steps,
         {worst.op, worst.node, worst.scope, false, kept * static_cast<double>(blame.excess_ns),
          kept * static_cast<double>(blame.steps),
          in_proportion({blame.first, blame.last + 1}, span, steps.span)},
         worst.kind});
    Charge& charge = charged[who].back();
    charge.excess.cause_spells = std::move(spells[who]);
    // A range may have only a part of its first and last generation.
    const double part = charge.excess.excess_ns / std::max(runs[who].excess_ns, 1.0);
    charge.cause_runs = std::round(part * runs[who].runs);
    charge.cause_steps = std::round(part * runs[who].steps);
  }
  const Tallies known = sum_span(*steps.source, steps.span, Detail::without_chains).tallies;
  Nanos rest_ns = uncharged_ns(sum.tallies) - uncharged_ns(known);
  Nanos more_ns = 0;
  for (const CauseKind kind : {CauseKind::unknown, CauseKind::profiler}) {
    const Nanos of_kind_ns = excess_of_kind_ns(sum.tallies, kind) - excess_of_kind_ns(known, kind);
    rest_ns -= of_kind_ns;
    more_ns += std::max<Nanos>(of_kind_ns, 0);
  }
  return {std::move(charged),
          std::llround(kept * static_cast<double>(more_ns + std::max<Nanos>(rest_ns, 0))),
          sum.tallies.unexamined};
}

FurtherCharges more_runs(const BarrierSums& steps, std::vector<StandingExcess> excesses, By by) {
  std::map<Who, std::vector<Charge>> charged;
  std::map<Who, Nanos> sums_ns;
  for (StandingExcess& excess : excesses) {
    const Who who = who_is(CauseKind::op, excess.op);
    sums_ns[who] += std::llround(excess.excess_ns);
    if (by == By::op) charged[who].push_back({&steps, std::move(excess)});
  }
  if (sums_ns.empty()) return {};
  const SpanSums sum = sum_span(*steps.source, steps.span, Detail::without_chains);
  std::map<Who, Blame> known = blames(*steps.source, steps.span, sum.tallies, By::op);
  Nanos more_ns = 0;
  for (const auto& [who, sum_ns] : sums_ns)
    more_ns += std::max<Nanos>(sum_ns - known[who].excess_ns, 0);
  return {std::move(charged), more_ns};
}

// A baseline lags, so generations have some of an op's drift as their causes. What steps do not
// have as theirs too goes back to the drift.
void return_to_drift(std::vector<Charge>& charges, Nanos in_steps_ns) {
  const auto drift = std::ranges::find_if(
      charges, [](const Charge& one) { return one.excess.caused_ns > 0 && !one.excess.ended; });
  if (drift == charges.end()) return;
  for (Charge& charge : charges) {
    StandingExcess& causes = charge.excess;
    if (causes.drift || !causes.spells.empty()) continue;
    const double moved_ns = std::max(
        std::min(drift->excess.caused_ns, causes.excess_ns) - static_cast<double>(in_steps_ns),
        0.0);
    causes.excess_ns -= moved_ns;
    drift->excess.excess_ns += moved_ns;
  }
}

// The most steps in which an excess can have shown. Drift may have many runs in each, and its span
// numbers that the program skipped.
std::uint64_t most_steps(const BarrierSums& barrier, const StandingExcess& excess, Span span) {
  if (!excess.drift || barrier.steps.dropped == 0 || span.empty())
    return std::min(span.size(), barrier.steps.saved);
  return sum_span(*barrier.source, span, Detail::without_chains, SummaryPart::cells_and_ops)
      .steps.saved;
}

// A row that is mostly causes counts the steps of the rest of its cost too, unless that is a
// trifle.
void count_steps_of_rest(Cost& cost, const std::vector<Charge>& charges, Nanos known_ns) {
  constexpr Nanos kTriflePart = 25;
  const Nanos trifle_ns = cost.lost_ns / kTriflePart;
  if (cost.standing_ns + cost.drift_ns <= trifle_ns) return;
  std::map<std::uint64_t, double> runs;  // By op.
  for (const auto& [barrier, excess, kind, cause_runs, cause_steps] : charges) {
    const bool is_of_causes = excess.spells.empty() && !excess.drift;
    const Span span = excess.span.within(barrier->span);
    if (barrier->source != cost.source || span.empty() ||
        (is_of_causes && excess.excess_ns <= static_cast<double>(known_ns + trifle_ns)))
      continue;
    cost.also_in = cost.also_in.with(span);
    const auto steps = static_cast<std::uint64_t>(runs[excess.op.hash()] += excess.runs);
    cost.steps = std::max(
        cost.steps, std::min({steps, most_steps(*barrier, excess, cost.also_in), cost.saved}));
  }
  if (cost.steps == cost.blame.steps) cost.also_in = {};
}

// The cost has `known_ns` of the charges already.
void add_charges(Cost& cost, const std::vector<Charge>& charges, Nanos known_ns) {
  const auto& [barrier, largest, kind, cause_runs, cause_steps] = *std::ranges::max_element(
      charges, {}, [](const Charge& one) { return one.excess.excess_ns; });
  double all_ns = 0;
  double drift_ns = 0;
  double runs = 0;
  for (const Charge& charge : charges) {
    all_ns += charge.excess.excess_ns;
    drift_ns += charge.excess.drift ? charge.excess.excess_ns : 0;
    runs += charge.excess.op == largest.op ? std::max(charge.excess.runs, charge.cause_steps) : 0;
  }
  const Nanos sum_ns = std::max<Nanos>(std::llround(all_ns) - known_ns, 0);
  cost.drift_ns = std::min<Nanos>(std::llround(drift_ns), sum_ns);
  cost.standing_ns = sum_ns - cost.drift_ns;
  cost.in_spells = covered_share(charges, barrier->span) < 0.5;
  cost.usual = sum_ns > cost.lost_ns;
  cost.lost_ns = add_times(cost.lost_ns, sum_ns);
  if (!cost.usual) {
    cost.blame.excess_ns = add_times(cost.blame.excess_ns, sum_ns);
    return count_steps_of_rest(cost, charges, known_ns);
  }
  if (largest.drift && !largest.ended && cost.drift_ns > cost.standing_ns) cost.drift = largest;
  const Span span = largest.span.within(barrier->span);
  cost.steps = std::max(cost.steps, std::min<std::uint64_t>(std::llround(std::ceil(runs)),
                                                            most_steps(*barrier, largest, span)));
  cost.source = barrier->source;
  cost.saved = barrier->steps.saved;
  cost.total_ns = barrier->steps.total_ns;
  const Culprit mean{kind, largest.node, largest.op,
                     std::llround(largest.excess_ns / std::max({largest.runs, cause_runs, 1.0})),
                     largest.scope};
  cost.blame = {cost.steps, cost.lost_ns, mean, largest.drift ? span.last() : span.from,
                span.from,  span.last()};
}

// Generations' causes are known only as a sum, of which the steps' causes have `known_ns`.
std::vector<Spell> spells_of(const std::vector<Charge>& charges, Nanos known_ns) {
  std::vector<Spell> spells;
  for (const Charge& charge : charges) {
    const StandingExcess& excess = charge.excess;
    std::ranges::copy(excess.spells, std::back_inserter(spells));
    if (excess.spells.empty())
      spells.push_back(
          {excess.span, std::max(excess.excess_ns - static_cast<double>(known_ns), 0.0)});
  }
  return spells;
}

using CostRow = std::pair<Who, Cost>;

// The costliest node may have another close behind it. Then one that it pays more to mend goes
// first, unless it is a trifle beside those that it would pass, which must be mended together.
void promote_best_gain(std::vector<CostRow>& rows) {
  constexpr Nanos kTriflePart = 16;
  const auto best =
      std::ranges::max_element(rows, {}, [](const CostRow& row) { return row.second.gain_ns(); });
  if (best == rows.end()) return;
  const Nanos gain_ns = best->second.gain_ns();
  Nanos passed_ns = 0;
  for (auto row = rows.begin(); row != best; ++row)
    passed_ns = add_times(passed_ns, row->second.lost_ns);
  if (gain_ns - gain_ns / 20 > rows.front().second.gain_ns() && gain_ns > passed_ns / kTriflePart)
    std::rotate(rows.begin(), best, best + 1);
}

// Fills in the costs' `all_standing_ns`, and returns Ranking::hidden_leader.
Json add_all_standing(const Standing& standing, std::map<Who, Cost>& costs) {
  struct Sum {
    Nanos all_ns = 0;
    const StandingExcess* largest = nullptr;
  };
  std::map<NodeId, Sum> sums;
  for (const StandingExcess& part : standing.in_all_runs) {
    Sum& sum = sums[part.node];
    sum.all_ns = add_times(sum.all_ns, std::llround(part.excess_ns));
    if (sum.largest == nullptr || part.excess_ns > sum.largest->excess_ns) sum.largest = &part;
    if (const auto found = costs.find({part.node}); found != costs.end())
      found->second.all_standing_ns = sum.all_ns;
  }
  if (sums.empty()) return {};
  const auto& [node, sum] =
      *std::ranges::max_element(sums, {}, [](const auto& one) { return one.second.all_ns; });
  const Nanos lost_ns = costs.contains({node}) ? costs.at({node}).lost_ns : 0;
  if (lost_ns > sum.all_ns / 2) return {};
  return {{"node", node},
          {"all_standing_ns", sum.all_ns},
          {"lost_ns", lost_ns},
          {"op", sum.largest->op.name()},
          {"excess_ns", std::llround(sum.largest->excess_ns / sum.largest->runs)}};
}

// The causes of one barrier.
struct Caused {
  std::map<Who, Blame> blames;
  Nanos uncharged_ns = 0;

  void add(const Source& source, Generation at, std::span<const Culprit> culprits, By by) {
    for (const Culprit& one : culprits) {
      const bool charged = is_charged_to_node(one.kind, one.scope);
      if (!charged) uncharged_ns = add_times(uncharged_ns, one.excess_ns);
      if (!charged && by != By::op) continue;
      Blame& blame = blames[by == By::op ? who_is(one.kind, one.op) : who_is(source, one.node, by)];
      const bool counted = blame.steps > 0 && blame.last == at;
      blame.merge({1, one.excess_ns, one, at, at, at});
      blame.steps -= counted ? 1 : 0;
    }
  }
};

void note_unexamined(Ranking& result, const Unexamined& more) {
  const auto weight = [](const Unexamined& one) {
    return std::pair(one.beyond_ns, one.generations);
  };
  if (weight(more) > weight(result.unexamined)) result.unexamined = more;
}

// Barriers draw their samples apart, so it cannot be told which of the delays that those stand for
// are the same. Each culprit has at least what any one barrier's sum comes to.
void add_what_samples_stand_for(std::span<Caused> charged_once, std::span<const Caused> summed) {
  for (std::size_t i = 0; i < summed.size(); ++i) {
    Nanos uncharged_ns = 0;
    for (const Caused& one : charged_once) uncharged_ns = add_times(uncharged_ns, one.uncharged_ns);
    charged_once[i].uncharged_ns += std::max<Nanos>(summed[i].uncharged_ns - uncharged_ns, 0);
    for (const auto& [who, blame] : summed[i].blames) {
      Blame known;
      for (const Caused& one : charged_once) {
        if (const auto found = one.blames.find(who); found != one.blames.end())
          known.merge(found->second);
      }
      if (blame.excess_ns <= known.excess_ns) continue;
      Blame& own = charged_once[i].blames[who];
      Blame more = blame;
      more.excess_ns = own.excess_ns + (blame.excess_ns - known.excess_ns);
      more.steps =
          std::max<std::uint64_t>(own.steps + blame.steps - std::min(known.steps, blame.steps), 1);
      own = std::move(more);
    }
  }
}

// The costs of the causes alone. Fills in `barriers`, and the doubt and uncharged time of `result`.
std::map<Who, Cost> costs_of_causes(std::span<const Source> sources, const TopOptions& options,
                                    std::vector<BarrierSums>& barriers, Ranking& result) {
  std::map<Who, Cost> costs;
  if (sources.empty()) return costs;
  const std::vector<Window> windows = resolve_all(sources, options.range);
  const std::size_t main = main_barrier(windows);
  std::vector<Caused> caused(sources.size());
  std::vector<Caused> of_samples(sources.size());
  bool others_have_causes = false;
  for (std::size_t i = 0; i < sources.size(); ++i) {
    const Source& source = sources[i];
    const Span span = windows[i].settled;
    if (result.doubt.empty()) result.doubt = windows[i].doubt;
    const SpanSums sum = sum_span(source, span, Detail::without_chains);
    barriers.push_back({&source, span, sum.steps});
    if (!source.log.holds_steps()) note_unexamined(result, sum.tallies.unexamined);
    if (sum.tallies.has_estimates && sources.size() > 1)
      of_samples[i] = {blames(source, span, sum.tallies, options.by), uncharged_ns(sum.tallies)};
    if (i == main) {
      caused[i] = {blames(source, span, sum.tallies, options.by), uncharged_ns(sum.tallies)};
    } else if (!others_have_causes) {
      others_have_causes =
          has_causes(sum_span(source, resolve(source, {}).settled, Detail::without_chains).tallies);
    }
  }
  if (others_have_causes) {
    caused[main] = {};
    charge_once(sources, options.range,
                [&](std::size_t i, Generation at, std::span<const Culprit> culprits) {
                  caused[i].add(sources[i], at, culprits, options.by);
                });
    add_what_samples_stand_for(caused, of_samples);
  }
  for (std::size_t i = 0; i < sources.size(); ++i) {
    result.uncharged_ns = add_times(result.uncharged_ns, caused[i].uncharged_ns);
    for (const auto& [who, blame] : caused[i].blames) {
      Cost& cost = costs[who];
      if (cost.source == nullptr || blame.excess_ns > cost.blame.excess_ns) {
        // A range can hold a part of another barrier's generation, and none of its whole ones.
        const Cell& steps = barriers[i].steps;
        cost = {cost.lost_ns,
                cost.steps,
                0,
                &sources[i],
                blame,
                std::max(steps.saved, blame.steps),
                (steps.saved < blame.steps ? barriers[main].steps : steps).total_ns};
      }
      cost.lost_ns = add_times(cost.lost_ns, blame.excess_ns);
      cost.steps += blame.steps;
    }
  }
  for (auto& [who, cost] : costs) cost.named_steps = cost.steps = std::min(cost.steps, cost.saved);
  return costs;
}

// Fills in all of `result` but its rows and its pace.
std::map<Who, Cost> costs_of(std::span<const Source> sources, const TopOptions& options,
                             Ranking& result) {
  std::vector<BarrierSums> barriers;
  std::map<Who, Cost> costs = costs_of_causes(sources, options, barriers, result);
  const bool of_steps = sources.size() == 1 && sources[0].log.holds_steps();
  std::vector<Charge> standing;
  Standing of_nodes;
  const auto judge = [&] { standing = standing_charges(barriers, of_nodes, result.doubt); };
  std::array<FurtherCharges, 2> further;
  const BarrierSums steps = of_steps ? barriers[0] : BarrierSums{};  // judge() sorts `barriers`.
  if (of_steps) {
    MoreRuns more;
    read_together(steps.span, {judge, [&] { further[0] = generations_causes(steps, options.by); },
                               [&] { more = MoreRuns(steps); }});
    further[1] = more_runs(steps, more.beyond(standing), options.by);
  } else {
    judge();
  }
  std::map<Who, std::vector<Charge>> charged;
  for (Charge& charge : standing) {
    const StandingExcess& excess = charge.excess;
    if (excess.scope == CauseScope::all) {
      result.uncharged_ns = add_times(result.uncharged_ns, std::llround(excess.excess_ns));
      if (options.by != By::op) continue;
    }
    const Who who = options.by == By::op ? who_is(CauseKind::op, excess.op)
                                         : who_is(sources[0], excess.node, options.by);
    charged[who].push_back(std::move(charge));
  }
  result.unjudged_ops = of_nodes.unjudged_ops.size();
  for (FurtherCharges& more : further) {
    result.uncharged_ns = add_times(result.uncharged_ns, more.uncharged_ns);
    note_unexamined(result, more.unexamined);
    for (auto& [who, charges] : more.charged)
      std::ranges::move(charges, std::back_inserter(charged[who]));
  }
  for (auto& [who, charges] : charged) {
    Cost cost = costs.contains(who) ? costs[who] : Cost{};
    if (of_steps && options.by == By::op) return_to_drift(charges, cost.lost_ns);
    if (options.by == By::node && sources.size() == 1)
      result.spells[who.node] = spells_of(charges, of_steps ? cost.lost_ns : 0);
    add_charges(cost, charges, of_steps ? cost.lost_ns : 0);
    if (cost.source != nullptr) costs[who] = cost;
  }
  for (const StandingExcess& part : of_nodes.drift_in_causes) {
    const auto found = costs.find(options.by == By::op ? who_is(CauseKind::op, part.op)
                                                       : who_is(sources[0], part.node, options.by));
    if (found == costs.end()) continue;
    Cost& cost = found->second;
    const Nanos part_ns = std::min<Nanos>(cost.lost_ns, std::llround(part.excess_ns));
    cost.drift_in_causes_ns += part_ns;
    cost.lost_ns -= part_ns;
    cost.blame.excess_ns -= std::min(cost.blame.excess_ns, part_ns);
  }
  if (options.by != By::node) return costs;
  result.hidden_leader = add_all_standing(of_nodes, costs);
  for (auto& [who, cost] : costs) {
    if (raw(who.node) < of_nodes.shadows_ns.size())
      cost.shadow_ns = std::llround(of_nodes.shadows_ns[raw(who.node)]);
  }
  return costs;
}

// A cost on another component's own barrier, as one of `steps`. The two differ in their numbers.
Cost restated(Cost cost, const ComponentTimes& home, const Source& steps, Span span) {
  const auto step_of = [&](Generation generation) {
    const Nanos end_ns = period_of(*home.barrier, {home.span.from, generation + 1}).to_ns;
    const std::optional<Record> step = first_saved_after(steps, span, end_ns - 1);
    return step ? step->generation : span.last();
  };
  for (Generation* one : {&cost.blame.worst_at, &cost.blame.first, &cost.blame.last})
    *one = step_of(*one);
  const Cell all = sum_span(steps, span, Detail::without_chains, SummaryPart::cells_and_ops).steps;
  cost.also_in = {};
  cost.source = &steps;
  cost.saved = all.saved;
  cost.total_ns = all.total_ns;
  cost.steps = cost.blame.steps = std::min(cost.steps, cost.blame.last - cost.blame.first + 1);
  cost.blame.excess_ns = cost.lost_ns;
  cost.drift_ns = std::min(cost.drift_ns, cost.lost_ns);
  cost.standing_ns = std::min(cost.standing_ns, cost.lost_ns - cost.drift_ns);
  return cost;
}

// The path of `steps` holds only the end of what another component did while they waited, so a slow
// rank there can be missing from it. Its own barrier's path has that rank, and its rivals.
void add_other_component(const ComponentTimes& other, const Source& steps, Span span, By by,
                         std::map<Who, Cost>& costs) {
  for (auto& [who, cost] : costs) {
    if (by == By::node && other.component.ranks.contains(who.node)) cost.shadow_ns = 0;
  }
  if (!other.barrier || !steps.log.holds_steps() || !holds_up(other, period_of(steps, span)))
    return;
  Ranking unused;
  const TopOptions options{.by = by, .range = {other.span.from, other.span.last()}};
  for (auto& [who, cost] : costs_of({&*other.barrier, 1}, options, unused)) {
    if (!other.component.ranks.contains(cost.blame.worst.node)) continue;
    const Nanos gain_ns = cost.gain_ns();
    const bool has_rival = cost.shadow_ns > 0;
    cost.lost_ns = std::min<Nanos>(cost.lost_ns, std::llround(other.gain_ns));
    const auto known = costs.find(who);
    if (cost.lost_ns > (known == costs.end() ? 0 : known->second.lost_ns))
      costs[who] = restated(cost, other, steps, span);
    if (has_rival && costs.contains(who))
      costs[who].shadow_ns = std::max<Nanos>(costs[who].lost_ns - gain_ns, 0);
  }
}

// Where only a model's root talks to the others, its ops have other names than its peers', so
// their standing excess is not found. A component still waits for all that its busiest rank does.
void add_surplus(const ComponentTimes& home, Period period, std::map<Who, Cost>& costs) {
  const auto found = costs.find({home.busiest});
  if (found == costs.end() || !home.barrier || !holds_up(home, period)) return;
  Cost& cost = found->second;
  const Nanos surplus_ns = std::llround(std::min(home.surplus_ns, home.gain_ns));
  const Nanos more_ns = std::max<Nanos>(surplus_ns - cost.lost_ns, 0);
  cost.lost_ns += more_ns;
  cost.standing_ns += more_ns;
  cost.blame.excess_ns += more_ns;
  cost.shadow_ns = std::min(cost.shadow_ns, cost.lost_ns - surplus_ns);
}

// A rank can gain no more than its component. Part of that may be a few delays of many steps'
// length, which hold the job up whatever the slack, and which mending another rank leaves as they
// are.
void limit_gains(const ComponentTimes& home, Nanos step_ns, std::map<Who, Cost>& costs) {
  constexpr std::size_t kMostLongDelays = 64;
  const Nanos gain_ns = std::llround(home.gain_ns);
  Nanos steady_ns = gain_ns;
  std::map<NodeId, Nanos> long_ns;
  if (home.barrier && gain_ns > step_ns) {
    for (const RankedStep& slow : worst_steps(*home.barrier, home.span, {}, kMostLongDelays)) {
      if (!slow.cause || !home.component.ranks.contains(slow.cause->node)) continue;
      const Nanos delay_ns = std::min(slow.score_ns, slow.cause->excess_ns());
      if (delay_ns < 2 * step_ns) continue;
      steady_ns -= std::min(delay_ns, steady_ns);
      if (slow.cause->charged_to_node()) long_ns[slow.cause->node] += delay_ns;
    }
  }
  for (auto& [who, cost] : costs) {
    if (!home.component.ranks.contains(who.node)) continue;
    const Nanos most_ns = std::min(steady_ns + long_ns[who.node], gain_ns);
    cost.shadow_ns = std::max(cost.shadow_ns, cost.lost_ns - most_ns);
  }
}

void limit_gains_by_servers(std::span<const ComponentTimes> all, std::span<const Nanos> leads_ns,
                            Period period, std::map<Who, Cost>& costs) {
  for (const ComponentTimes& server : all) {
    Nanos lead_ns = period.length_ns();
    for (const NodeId rank : server.component.ranks.nodes())
      lead_ns = std::min(lead_ns, leads_ns[raw(rank)]);
    if (lead_ns == 0) continue;
    for (auto& [who, cost] : costs) {
      const auto model = std::ranges::find_if(all, [rank = who.node](const ComponentTimes& one) {
        return one.component.ranks.contains(rank);
      });
      if (model == all.end() || &*model == &server) continue;
      const double gain_ns = gain_beside_server_ns(static_cast<double>(cost.gain_ns()), model->load,
                                                   server.load, static_cast<double>(lead_ns),
                                                   static_cast<double>(period.length_ns()));
      cost.shadow_ns = cost.lost_ns - std::llround(gain_ns);
    }
  }
}

// In a pipeline a delay begins before the generation that it holds up, which lost only the rest.
void fit_into_range(std::span<const Source> sources, Range range, std::map<Who, Cost>& costs) {
  if (costs.empty() || (!range.from && !range.to)) return;
  const std::vector<Window> windows = resolve_all(sources, range);
  const std::size_t main = main_barrier(windows);
  const Nanos elapsed_ns = period_of(sources[main], windows[main].settled).length_ns();
  for (auto& [who, cost] : costs) {
    if (cost.source != &sources[main] || cost.lost_ns <= elapsed_ns) continue;
    cost.shadow_ns = std::max<Nanos>(elapsed_ns - cost.gain_ns(), 0);
    cost.lost_ns = elapsed_ns;
    cost.drift_ns = std::min(cost.drift_ns, elapsed_ns);
    cost.standing_ns = std::min(cost.standing_ns, elapsed_ns - cost.drift_ns);
  }
}

// Returns Ranking::pace.
std::string add_coupling(const Source& source, const TopOptions& options,
                         std::map<Who, Cost>& costs) {
  const std::vector<Component> components = components_of(*source.reader, *source.run);
  if (components.size() < 2) return "";
  const Span span = resolve(source, options.range).settled;
  const Period period = coupled_period(source, options.range, components);
  const RunTotals totals(source);
  const std::vector<ComponentTimes> all = component_times(source, totals, components, period);
  if (!all_work_is_known(all)) return "";
  for (const ComponentTimes& one : all) {
    const NodeSet& ranks = one.component.ranks;
    const NodeSet& members = source.log.info.members;
    if (one.barrier ? !members.without(ranks).empty() : members.without(ranks) == members)
      add_other_component(one, source, span, options.by, costs);
  }
  if (options.by == By::node) {
    // Released step logs give the answers that they gave, and the totals go on through an outage.
    if (source.derived && source.progress().dropped == 0) {
      for (const ComponentTimes& one : all) add_surplus(one, period, costs);
    }
    limit_gains_by_servers(all, lead_ins_ns(source, totals, period), period, costs);
    const Nanos step_ns =
        period_of(source, span).length_ns() / std::max<Nanos>(static_cast<Nanos>(span.size()), 1);
    for (const ComponentTimes& one : all) limit_gains(one, step_ns, costs);
  }
  return pace_text(all, period);
}

}  // namespace

Ranking top_costs(std::span<const Source> sources, const TopOptions& options) {
  Ranking result;
  std::map<Who, Cost> costs = costs_of(sources, options, result);
  try {
    if (sources.size() == 1 && sources[0].run->mpi)
      result.pace = add_coupling(sources[0], options, costs);
  } catch (const Unsure& error) {
    result.doubt = error.what();
  }
  fit_into_range(sources, options.range, costs);
  std::vector<CostRow> rows(costs.begin(), costs.end());
  std::ranges::stable_sort(rows, std::greater(),
                           [](const auto& row) { return row.second.lost_ns; });
  if (options.by == By::node) promote_best_gain(rows);
  rows.resize(std::min(rows.size(), options.limit));
  for (const auto& [who, cost] : rows) result.items.push_back(cost_json(who, cost, options.by));
  return result;
}

}  // namespace lastin::query
