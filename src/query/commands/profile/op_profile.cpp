// `profile --by op`.
#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "query/commands/profile/profile.h"
#include "query/costs/standing.h"
#include "query/read/sweep.h"
#include "query/read/words.h"
#include "query/steps/exact_stretches.h"
#include "query/totals/path_rows.h"

namespace lastin::query {
namespace {

constexpr double kRarestHabit = 0.1;

// One step shows no habit, so a range of few is judged with those around it.
constexpr std::uint64_t kFewestForHabit = 16;

const OpTally* tally_of(const Tallies& tallies, const Label& op) {
  const auto found = std::ranges::find_if(
      tallies.ops, [&](const OpTally& one) { return one.kind == CauseKind::op && one.op == op; });
  return found == tallies.ops.end() || found->blame.steps == 0 ? nullptr : &*found;
}

SpanSums sums_around(const Source& source, Span settled) {
  const Generation from{raw(settled.from) - std::min(raw(settled.from), kFewestForHabit)};
  SpanSums all;
  for (const ExactStretch& stretch :
       exact_stretches(source, resolve(source, {from, settled.last() + kFewestForHabit}).settled)) {
    const SpanSums sums = sum_span(stretch.source, stretch.span, Detail::without_chains);
    all.steps.merge(sums.steps);
    all.tallies.merge(sums.tallies);
  }
  return all;
}

// How much of an op's excess as a cause may be what some node usually needs: never the worst
// delay's, and less of the rest if the op was seldom a cause. But where a node is known to be slow,
// each of its causes holds that slowness, however seldom jitter lifts it over the threshold.
double habitual_excess_ns(const SpanSums& sums, const Standing& standing, const PathShare& row,
                          double runs) {
  const Tallies& tallies = sums.tallies;
  const OpTally* const tally = tally_of(tallies, row.op);
  if (tally == nullptr || tally->blame.steps < 2) return 0;
  double slowness_ns = 0;
  for (const StandingExcess& slow : standing.in_all_runs) {
    if (slow.op != row.op) continue;
    const auto node = std::ranges::find(tallies.nodes, slow.node, &NodeTally::node);
    if (node == tallies.nodes.end()) continue;
    const auto causes = static_cast<double>(std::min(node->blame.steps, tally->blame.steps));
    slowness_ns += causes * slow.excess_ns / slow.runs;
  }
  const auto steps = static_cast<double>(tally->blame.steps);
  const double chances = std::min(std::max(runs, 1.0), static_cast<double>(sums.steps.saved));
  const auto lesser_ns = static_cast<double>(tally->blame.excess_ns - tally->blame.worst.excess_ns);
  // Delays that come to one node after another are no node's habit.
  std::uint64_t most_of_a_node = 0;
  for (const NodeTally& node : tallies.nodes)
    most_of_a_node = std::max(most_of_a_node, node.blame.steps);
  if (static_cast<double>(most_of_a_node) < kRarestHabit * chances) return slowness_ns;
  return std::max(slowness_ns,
                  lesser_ns * steps / (steps - 1) * std::min(2 * steps / chances, 1.0));
}

// The same for the range's own causes.
double habitual_part_ns(const SpanSums& own, const std::optional<SpanSums>& around,
                        const Standing& standing, const PathShare& row) {
  if (!around) return habitual_excess_ns(own, standing, row, row.runs);
  const OpTally* const here = tally_of(own.tallies, row.op);
  const OpTally* const there = tally_of(around->tallies, row.op);
  if (here == nullptr || there == nullptr) return 0;
  const auto ratio = [](std::uint64_t part, std::uint64_t whole) {
    return static_cast<double>(part) / static_cast<double>(std::max<std::uint64_t>(whole, 1));
  };
  const double runs = row.runs * ratio(around->steps.saved, own.steps.saved);
  return ratio(here->blame.steps, there->blame.steps) *
         habitual_excess_ns(*around, standing, row, runs);
}

}  // namespace

std::string profile_row_text(const Json& row, std::string_view node_word) {
  const std::string kind = text_of(row["kind"]);
  if (kind == word(PathKind::message)) return "(messages)";
  if (kind == word(PathKind::scheduling)) return "(between ops)";
  if (kind == word(PathKind::folded)) return "(not followed)";
  if (kind != word(PathKind::barrier)) return op_row_text(kind, text_of(row["op"]), node_word);
  return node_word == kRank ? "(collectives)" : "(barriers)";
}

Listing<Json> profile_by_op(const Source& source, Range range) {
  const Window window = resolve(source, range);
  const RunTotals run_totals(source);
  return {op_rows(source, run_totals, window.settled),
          window.doubt.empty() ? run_totals.doubt() : window.doubt};
}

std::vector<Json> op_rows(const Source& source, const RunTotals& run_totals, Span settled) {
  Listing<Json> result;
  const CriticalPath path(source, run_totals, settled);
  const auto elapsed_ns = static_cast<double>(path.period().length_ns());

  auto [sum, rows, only_caused, in_calls, delayed] = rows_of(path);
  rows.at(PathKind::folded).path_ns += elapsed_ns - rows.path_ns();

  std::optional<SpanSums> around;
  if (settled.size() < kFewestForHabit && has_causes(sum.tallies))
    around = sums_around(source, settled);
  Standing standing;
  find_standing(run_totals, {&path, 1},
                [&](std::size_t, Standing found) { standing = std::move(found); });
  const auto members = std::max(static_cast<double>(source.log.info.members.size()), 1.0);
  std::vector<PathShare> sorted = rows.all();
  std::ranges::stable_sort(sorted, std::greater(), &PathShare::path_ns);
  for (const PathShare& row : sorted) {
    if (row.path_ns < 1) break;
    const bool op = row.kind == PathKind::op;
    double noise_ns = only_caused.at(row.kind, {}, row.op).path_ns;
    double imbalance_ns = 0;
    if (op) {
      // A node that is slow in every step is a cause in every step, and yet that is no noise.
      const double usual_ns = std::max(standing.imbalance_ns[row.op.hash()], 0.0);
      const double caused_part_ns = standing.caused_imbalance_ns[row.op.hash()];
      const double habitual_ns = std::min(
          {usual_ns + caused_part_ns, noise_ns, habitual_part_ns(sum, around, standing, row)});
      noise_ns -= habitual_ns;
      imbalance_ns = std::min(usual_ns + std::min(habitual_ns, caused_part_ns) * (1 - 1 / members),
                              std::max(row.path_ns - noise_ns, 0.0));
    }
    const bool judged =
        run_totals.has_nodes() && std::ranges::count(standing.unjudged_ops, row.op.hash()) == 0;
    result.items.push_back({{"run", source.run->name},
                            {"barrier", source.barrier()},
                            {"kind", word(row.kind)},
                            {"op", op ? Json(row.op.name()) : Json()},
                            {"source", text_or_null(row.op.source())},
                            {"runs", op ? Json(std::llround(row.runs)) : Json()},
                            {"path_ns", std::llround(row.path_ns)},
                            {"share", row.path_ns / elapsed_ns},
                            {"imbalance_ns", judged ? Json(std::llround(imbalance_ns)) : Json()},
                            {"noise_ns", std::llround(noise_ns)},
                            {"elapsed_ns", path.period().length_ns()}});
  }
  return std::move(result.items);
}

std::string profile_by_op_text(const std::vector<Json>& rows, std::string_view node_word) {
  if (rows.empty()) return "No generation is saved.\n";
  Table table({">share", ">on the path", ">imbalance", "op", "source"});
  for (const Json& row : rows) {
    const Json& imbalance_ns = row["imbalance_ns"];
    table.row({fmt::format("{:.1f}%", 100 * row["share"].get<double>()), time_text(row["path_ns"]),
               row["op"].is_null()      ? "-"
               : imbalance_ns.is_null() ? "?"
                                        : time_text(imbalance_ns),
               profile_row_text(row, node_word), text_of(row["source"])});
  }
  return fmt::format("Elapsed: {}\n{}", time_text(rows.front()["elapsed_ns"]), table.str());
}

}  // namespace lastin::query
