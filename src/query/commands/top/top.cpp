#include "query/commands/top/top.h"

#include <fmt/format.h>

#include <algorithm>

#include "query/commands/top/op_steps.h"
#include "query/commands/why/step_words.h"
#include "query/read/sweep.h"
#include "query/read/words.h"
#include "query/routines/routine_top.h"
#include "query/routines/step_routine.h"
#include "query/steps/components.h"

namespace lastin::query {
namespace {

Json step_json(const Source& source, const RankedStep& step) {
  const Record& record = step.record;
  Json cause;
  if (const auto& found = step.cause) {
    cause = {{"kind", word(found->kind)},
             {"node", found->node},
             {"peer", found->peer},
             {"host", text_or_null(source.host_of(found->node))},
             {"op", found->op.name()},
             {"source", text_or_null(found->op.source())},
             {"duration_ns", found->duration_ns},
             {"typical_ns", found->typical_ns},
             {"excess_ns", found->excess_ns()},
             {"scope", word(found->scope)}};
  }
  Json row = {{"run", source.run->name},
              {"barrier", source.barrier()},
              {"generation", record.generation},
              {"duration_ns", record.duration_ns},
              {"usual_ns", record.usual_ns ? Json(*record.usual_ns) : Json()},
              {"verdict", word(record.verdict())},
              {"ready_last", record.ready_last},
              {"cause", std::move(cause)}};
  if (!step_doubt(record).empty()) row["number_doubt"] = step_doubt(record);
  return row;
}

// A slip of the finger should not pass for a clean record.
void check_filter(const RunInfo& run, const CauseFilter& filter) {
  if (filter.node && raw(*filter.node) >= run.nodes) {
    throw BadInput(fmt::format("there is no {} {}: the run has {}, numbered from 0", node_word(run),
                               raw(*filter.node), count_text(run.nodes, node_word(run))));
  }
  if (filter.host && std::ranges::count(run.hosts, *filter.host, &HostInfo::name) == 0) {
    throw NotFound(
        fmt::format("the run has no host '{}'; see `lastin top --by host`", *filter.host));
  }
}

void check_op(std::span<const Source> sources, const std::string& name) {
  bool found = false;
  for (const Source& source : sources) {
    const SpanSums sums = sum_span(source, resolve(source, {}).settled, Detail::with_chains,
                                   SummaryPart::cells_and_ops);
    for (const OpTally& tally : sums.tallies.ops) found = found || tally.op.name() == name;
  }
  if (found || sources.empty()) return;
  RunTotals(sources[0]).each_of_nodes_backwards(0, [&](const TotalsWindow& window) {
    found = found || std::ranges::count(window.ops, name, &Label::name) > 0;
  });
  if (!found)
    throw NotFound(fmt::format("the run has no op '{}'; see `lastin profile --json`", name));
}

Listing<Json> top_steps(std::span<const Source> sources, const TopOptions& options) {
  Listing<Json> result;
  std::vector<std::pair<const Source*, RankedStep>> steps;
  const std::vector<Window> windows = resolve_all(sources, options.range);
  for (const Source& source : sources) {
    check_filter(*source.run, options.filter);
    const Window& window = windows[&source - sources.data()];
    if (result.doubt.empty()) result.doubt = window.doubt;
    const auto search =
        options.filter.on_path && source.log.holds_steps() ? steps_by_op_on_path : worst_steps;
    for (RankedStep& step : search(source, window.settled, options.filter, options.limit)) {
      steps.emplace_back(&source, std::move(step));
    }
    std::ranges::stable_sort(steps, std::greater(),
                             [](const auto& step) { return step.second.score_ns; });
    steps.resize(std::min(steps.size(), options.limit));
  }
  if (steps.empty() && options.filter.op && result.doubt.empty())
    check_op(sources, *options.filter.op);
  StepRoutines routines;
  for (const auto& [source, step] : steps) {
    result.items.push_back(step_json(*source, step));
    if (Json leading = options.filter.any() ? Json() : routines.leading(*source, step.record);
        !leading.is_null())
      result.items.back()["leading_routine"] = std::move(leading);
    if (options.filter.among_ops) result.items.back()["routine_excess_ns"] = step.score_ns;
  }
  return result;
}

// What all ranks did alike, they did within their component.
void name_components(std::vector<Json>& rows, const char* field, const Source& source) {
  std::optional<std::vector<Component>> components;
  for (Json& row : rows) {
    Json& cause = row[field];
    if (cause.is_null() || cause["scope"] != word(CauseScope::all)) continue;
    if (!components) components = components_of(*source.reader, *source.run);
    const std::string_view name = component_name(*components, cause["node"]);
    if (!name.empty()) cause["component"] = name;
  }
}

}  // namespace

By parse_by(std::string_view word) {
  if (word == "step") return By::step;
  if (word == "node" || word == "rank") return By::node;
  if (word == "host") return By::host;
  if (word == "op") return By::op;
  if (word == "link") return By::link;
  if (word == "file") return By::file;
  throw BadInput(
      fmt::format("cannot rank by '{}'; choose step, node, rank, host, op, link or file", word));
}

CauseKind parse_cause_kind(std::string_view text) {
  for (const CauseKind kind : {CauseKind::op, CauseKind::message, CauseKind::relay,
                               CauseKind::profiler, CauseKind::unknown}) {
    if (word(kind) == text) return kind;
  }
  throw BadInput(fmt::format(
      "'{}' is no kind of cause; choose op, message, relay, profiler or unknown", text));
}

Ranking top(std::span<const Source> sources, const TopOptions& options) {
  check_limit(options.limit, kMaxTopRows, "the limit");
  const bool by_step = options.by == By::step;
  if (!by_step && options.filter.any()) {
    throw BadInput("a node, host, op or kind chooses among steps; rank by step, or leave it out");
  }
  if (options.routine) return top_in_routine(sources, options);
  if (options.by == By::link) return top_links(sources, options);
  if (options.by == By::file) return top_files(sources, options);
  const bool has_links = options.by != By::op && !sources.empty() && sources[0].run->mpi;
  Ranking ranking = by_step     ? Ranking{top_steps(sources, options)}
                    : has_links ? top_costs_with_links(sources, options)
                                : top_costs(sources, options);
  try {
    if (!sources.empty()) name_components(ranking.items, by_step ? "cause" : "worst", sources[0]);
  } catch (const Unsure& error) {
    ranking.doubt = error.what();
  }
  return ranking;
}

}  // namespace lastin::query
