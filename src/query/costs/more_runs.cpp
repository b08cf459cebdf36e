#include "query/costs/more_runs.h"

#include <algorithm>

#include "query/read/grid.h"
#include "query/read/sweep.h"
#include "query/steps/step_source.h"
#include "query/totals/path_rows.h"

namespace lastin::query {
namespace {

constexpr std::uint64_t kFewestEarlySteps = 32;
constexpr std::uint64_t kEarlyOneIn = 32;
constexpr std::uint64_t kPartsLookedAt = 32;
constexpr std::uint64_t kFewestParts = 8;
constexpr double kLeastLonger = 1.05;
constexpr double kLeastLongerRuns = 1.1;
constexpr double kLeastOftener = 1.2;
constexpr double kLeastPathShare = 0.002;

Cell steps_in(const Source& source, Span span) {
  return sum_span(source, span, Detail::without_chains, SummaryPart::cells_and_ops).steps;
}

// Its shortest start with so many saved steps, since the program may skip numbers.
Span first_steps(const Source& source, Span span, std::uint64_t steps) {
  Span start{span.from, span.from + steps};
  if (steps_in(source, start).saved == steps) return start;
  for (Generation enough = span.end; start.end < enough;) {
    const Generation middle = start.end + Span{start.end, enough}.size() / 2;
    if (steps_in(source, {span.from, middle}).saved < steps) {
      start.end = middle + 1;
    } else {
      enough = middle;
    }
  }
  return start;
}

// The grid's parts, cut further where skipped numbers leave one with over `most_steps`.
void add_parts(const Source& source, const Grid& grid, std::uint64_t most_steps,
               std::vector<Span>& parts) {
  for (std::size_t i = 0; i < grid.size(); ++i) {
    const Span part = grid.part(i);
    if (part.size() > most_steps && steps_in(source, part).saved > most_steps) {
      add_parts(source, Grid(part, 2), most_steps, parts);
    } else {
      parts.push_back(part);
    }
  }
}

// Zero if any was lost between saved ones. A number that the program skipped takes no time.
double mean_step_ns(const Source& source, Span span) {
  const Cell steps = steps_in(source, span);
  if (steps.saved == 0 ||
      (steps.dropped > 0 && steps.total_ns < period_of(source, span).length_ns()))
    return 0;
  return static_cast<double>(steps.total_ns) / static_cast<double>(steps.saved);
}

double mean_step_generations(const Source& source, Span span) {
  std::uint64_t generations = 0;
  for (const auto& [barrier, range] : stretches_of(source, {span.from, span.last()}))
    generations += resolve(barrier, range).settled.size();
  return static_cast<double>(generations) / static_cast<double>(steps_in(source, span).saved);
}

// In time or in collectives, since the early steps may have been slow for reasons of their own.
std::vector<Span> longer_spells(const Source& source, Span span, Span early) {
  const double early_ns = mean_step_ns(source, early);
  if (early_ns == 0 || span.empty()) return {};
  const double early_generations = mean_step_generations(source, early);
  std::vector<Span> spells;
  std::vector<Span> parts;
  add_parts(source, Grid(span, kPartsLookedAt), steps_in(source, span).saved / kFewestParts + 1,
            parts);
  for (const Span part : parts) {
    const double step_ns = mean_step_ns(source, part);
    if (step_ns == 0 || (step_ns <= kLeastLonger * early_ns &&
                         mean_step_generations(source, part) <= kLeastOftener * early_generations))
      continue;
    if (spells.empty() || spells.back().end != part.from) spells.push_back(part);
    spells.back().end = part.end;
  }
  return spells;
}

// Without the excess of causes.
PathShares usual_shares(const Source& source, const RunTotals& totals, Span span) {
  PathRows rows = rows_of(CriticalPath(source, totals, span));
  for (const PathShare& caused : rows.caused.all())
    rows.all.at(caused.kind, caused.node, caused.op).path_ns -= caused.path_ns;
  return std::move(rows.all);
}

}  // namespace

MoreRuns::MoreRuns(const BarrierSums& steps) {
  const Source& source = *steps.source;
  const Span whole = resolve(source, {}).settled;
  const std::uint64_t saved = steps_in(source, whole).saved;
  if (saved < 2 * kFewestEarlySteps) return;
  // The first step lacks the op that leads from one to the next.
  const std::uint64_t early_steps = std::max(kFewestEarlySteps, saved / kEarlyOneIn);
  const Span early = first_steps(source, {whole.from + 1, whole.end}, early_steps);
  const std::vector<Span> spells =
      longer_spells(source, steps.span.within({early.end, whole.end}), early);
  if (spells.empty()) return;

  const RunTotals totals(source);
  const PathShares at_first = usual_shares(source, totals, early);
  for (const Span spell : spells) {
    const std::uint64_t in_spell = steps_in(source, spell).saved;
    add(at_first, static_cast<double>(in_spell) / static_cast<double>(early_steps),
        usual_shares(source, totals, spell), spell, spell.size() - in_spell);
  }
}

void MoreRuns::add(const PathShares& at_first, double scale, PathShares now, Span spell,
                   std::uint64_t skipped) {
  std::vector<StandingExcess> found;
  double found_ns = 0;
  double net_ns = 0;  // If the path has only moved to other ranks, their ops make up for others.
  double calls_ns = 0;
  const auto steps = static_cast<double>(spell.size() - skipped);
  const double least_ns = kLeastPathShare * scale * at_first.path_ns();
  for (const PathShare& before : at_first.all()) {
    const PathShare share = now.at(before.kind, before.node, before.op);
    const double usual_runs = scale * before.runs;
    if (before.kind == PathKind::message || before.kind == PathKind::barrier)
      calls_ns += share.path_ns - scale * before.path_ns;
    if (before.kind != PathKind::op || 2 * usual_runs < steps) continue;
    double run_ns = before.path_ns / before.runs;
    if (share.runs > 0) run_ns = std::min(run_ns, share.path_ns / share.runs);
    const double runs = share.runs - usual_runs;
    net_ns += runs * run_ns;
    if (share.runs < kLeastOftener * usual_runs || runs * run_ns <= least_ns) continue;
    found_ns += runs * run_ns;
    found.push_back({.op = before.op,
                     .scope = CauseScope::all,
                     .drift = true,
                     .excess_ns = runs * run_ns,
                     .runs = runs,
                     .span = spell,
                     .ended = true});
  }
  if (net_ns <= least_ns) return;
  for (StandingExcess& excess : found) {
    const PathShare share = now.at(PathKind::op, excess.node, excess.op);
    const double as_before_ns = share.runs * excess.excess_ns / excess.runs;
    if (share.path_ns > kLeastLongerRuns * as_before_ns) {
      const auto [longer, fresh] = longer_.try_emplace(excess.op.hash(), excess);
      StandingExcess& sum = longer->second;
      if (fresh) sum.excess_ns = sum.runs = 0;
      sum.excess_ns += (share.path_ns - as_before_ns) * std::min(net_ns / found_ns, 1.0);
      sum.span.end = spell.end;
    }
    excess.excess_ns *= (std::min(net_ns, found_ns) + std::max(calls_ns, 0.0)) / found_ns;
    further_.push_back(std::move(excess));
  }
}

std::vector<StandingExcess> MoreRuns::beyond(std::span<const Charge> charged) const {
  std::vector<StandingExcess> rest = further_;
  for (auto [hash, longer] : longer_) {
    for (const Charge& charge : charged) {
      if (charge.excess.op == longer.op) longer.excess_ns -= charge.excess.excess_ns;
    }
    if (longer.excess_ns > 0) rest.push_back(std::move(longer));
  }
  return rest;
}

}  // namespace lastin::query
