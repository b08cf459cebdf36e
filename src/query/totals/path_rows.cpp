#include "query/totals/path_rows.h"

#include <algorithm>

namespace lastin::query {
namespace {

PathShare& row_for(PathShares& rows, PathKind kind, const Label& op) {
  return rows.at(kind, {}, kind == PathKind::op ? op : Label());
}

void add_scaled(PathShares& rows, const PathShares& part, double to_ns) {
  const double whole_ns = part.path_ns();
  for (const PathShare& share : part.all()) {
    PathShare& row = row_for(rows, share.kind, share.op);
    row.runs += share.runs;
    if (whole_ns > 0) row.path_ns += share.path_ns * (to_ns / whole_ns);
  }
}

PathShares excess_of_causes(const Tallies& tallies) {
  PathShares caused;
  for (const OpTally& tally : tallies.ops) {
    if (tally.blame.excess_ns <= 0) continue;
    row_for(caused, path_kind(tally.kind), tally.op).path_ns +=
        static_cast<double>(tally.blame.excess_ns);
  }
  return caused;
}

// Calls keep their labels.
PathShares rest_of(const CriticalPath& path) {
  PathShares rest;
  path.each_window([&](const TotalsWindow& one) {
    std::vector<PathShare> sums(one.ops.size());
    for (const PathTotals& row : one.path->rows) {
      sums[row.op].runs += static_cast<double>(row.runs);
      sums[row.op].path_ns += static_cast<double>(row.path_ns);
      sums[row.op].caused_ns += static_cast<double>(row.caused_ns);
    }
    for (std::size_t op = 0; op < sums.size(); ++op) {
      PathShare& row = rest.at(one.path->kinds[op], {}, one.ops[op]);
      row.runs += sums[op].runs;
      row.caused_ns += sums[op].caused_ns;
      row.path_ns += sums[op].path_ns;
    }
  });
  return rest;
}

double saved_share(const SpanSums& sums, const PathShares& caused, const PathShares& rest) {
  if (sums.steps.dropped == 0 || rest.path_ns() <= 0) return 1;
  return std::clamp((static_cast<double>(sums.steps.total_ns) - caused.path_ns()) / rest.path_ns(),
                    0.0, 1.0);
}

}  // namespace

PathRows rows_of(const CriticalPath& path) {
  PathRows rows{path.sums(Detail::without_chains)};
  const PathShares caused = excess_of_causes(rows.sums.tallies);
  const PathShares rest = rest_of(path);
  const double share = saved_share(rows.sums, caused, rest);
  // The windows know how much of the time the causes did not take. In a pipeline, that can be more
  // than their excess leaves, since they can lie before their generation began.
  const double saved_ns = std::clamp(static_cast<double>(rows.sums.steps.total_ns), 0.0,
                                     static_cast<double>(path.period().length_ns()));
  const double caused_ns = std::clamp(saved_ns - share * rest.path_ns(), 0.0, caused.path_ns());
  add_scaled(rows.caused, caused, caused_ns);
  rows.all = rows.caused;
  add_scaled(rows.all, rest, saved_ns - caused_ns);
  for (const PathShare& one : rows.all.all()) row_for(rows.all, one.kind, one.op).runs *= share;
  const double scale = (saved_ns - caused_ns) / std::max(rest.path_ns(), 1.0);
  for (const PathShare& one : rest.all()) {
    if (one.op == Label()) continue;
    if (one.kind != PathKind::op)
      rows.in_calls.at(one.kind, {}, one.op).path_ns = scale * one.path_ns;
    if (one.caused_ns > 0) rows.delayed.at(PathKind::op, {}, one.op).path_ns += one.caused_ns;
  }
  return rows;
}

double saved_share_of(const CriticalPath& path) {
  const SpanSums sums = path.sums(Detail::without_chains, SummaryPart::cells_and_ops);
  return saved_share(sums, excess_of_causes(sums.tallies), rest_of(path));
}

}  // namespace lastin::query
