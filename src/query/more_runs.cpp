#include "query/more_runs.h"

#include <algorithm>

#include "query/grid.h"
#include "query/path_rows.h"
#include "query/sweep.h"

namespace lastin::query {
namespace {

constexpr std::uint64_t kFewestEarlySteps = 32;
constexpr std::uint64_t kEarlyOneIn = 32;
constexpr std::uint64_t kPartsLookedAt = 32;
constexpr double kLeastLonger = 1.05;
constexpr double kLeastOftener = 1.2;

// Zero if any was dropped.
double mean_step_ns(const Source& source, Span span) {
  const Cell steps =
      sum_span(source, span, Detail::without_chains, SummaryPart::cells_and_ops).steps;
  if (steps.saved == 0 || steps.dropped > 0) return 0;
  return static_cast<double>(steps.total_ns) / static_cast<double>(steps.saved);
}

std::vector<Span> longer_spells(const Source& source, Span span, double early_ns) {
  std::vector<Span> spells;
  const Grid grid(span, kPartsLookedAt);
  for (std::size_t i = 0; i < grid.size(); ++i) {
    const Span part = grid.part(i);
    if (mean_step_ns(source, part) <= kLeastLonger * early_ns) continue;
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

std::vector<Charge> more_runs_charges(const BarrierSums& steps) {
  const Source& source = *steps.source;
  const Span whole = resolve(source, {}).settled;
  if (whole.size() < 2 * kFewestEarlySteps) return {};
  // The first step lacks the op that leads from one to the next.
  const Span early{whole.from + 1,
                   whole.from + 1 + std::max(kFewestEarlySteps, whole.size() / kEarlyOneIn)};
  const double early_ns = mean_step_ns(source, early);
  const Span later = steps.span.within({early.end, whole.end});
  if (early_ns == 0 || later.empty()) return {};
  const std::vector<Span> spells = longer_spells(source, later, early_ns);
  if (spells.empty()) return {};

  const RunTotals totals(source);
  PathShares at_first = usual_shares(source, totals, early);
  std::vector<Charge> charges;
  for (const Span spell : spells) {
    const double scale = static_cast<double>(spell.size()) / static_cast<double>(early.size());
    const std::size_t first = charges.size();
    double ops_ns = 0;
    double calls_ns = 0;
    for (const PathShares now = usual_shares(source, totals, spell);
         const PathShare& share : now.all()) {
      const PathShare before = at_first.at(share.kind, share.node, share.op);
      const double usual_runs = scale * before.runs;
      if (share.kind == PathKind::message || share.kind == PathKind::barrier)
        calls_ns += share.path_ns - scale * before.path_ns;
      if (share.kind != PathKind::op || before.runs < static_cast<double>(early.size()) / 2 ||
          share.runs < kLeastOftener * usual_runs) {
        continue;
      }
      // If each run is longer too, that is drift of its own.
      const double run_ns = std::min(before.path_ns / before.runs, share.path_ns / share.runs);
      const double runs = share.runs - usual_runs;
      if (run_ns <= 0) continue;
      ops_ns += runs * run_ns;
      charges.push_back({&steps,
                         {.op = share.op,
                          .scope = CauseScope::all,
                          .drift = true,
                          .excess_ns = runs * run_ns,
                          .runs = runs,
                          .span = spell,
                          .ended = true}});
    }
    for (Charge& charge : std::span(charges).subspan(first))
      charge.excess.excess_ns *= 1 + std::max(calls_ns, 0.0) / ops_ns;
  }
  return charges;
}

}  // namespace lastin::query
