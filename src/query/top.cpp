#include "query/top.h"

#include <fmt/format.h>

#include <algorithm>

#include "query/words.h"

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
  return {{"run", source.run->name},
          {"barrier", source.barrier()},
          {"generation", record.generation},
          {"duration_ns", record.duration_ns},
          {"usual_ns", record.usual_ns ? Json(*record.usual_ns) : Json()},
          {"verdict", word(record.verdict())},
          {"ready_last", record.ready_last},
          {"cause", std::move(cause)}};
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

Listing<Json> top_steps(std::span<const Source> sources, const TopOptions& options) {
  Listing<Json> result;
  std::vector<std::pair<const Source*, RankedStep>> steps;
  for (const Source& source : sources) {
    check_filter(*source.run, options.filter);
    const Window window = resolve(source, options.range);
    if (result.doubt.empty()) result.doubt = window.doubt;
    for (RankedStep& step : worst_steps(source, window.settled, options.filter, options.limit)) {
      steps.emplace_back(&source, std::move(step));
    }
    std::ranges::stable_sort(steps, std::greater(),
                             [](const auto& step) { return step.second.score_ns; });
    steps.resize(std::min(steps.size(), options.limit));
  }
  for (const auto& [source, step] : steps) result.items.push_back(step_json(*source, step));
  return result;
}

}  // namespace

By parse_by(std::string_view word) {
  if (word == "step") return By::step;
  if (word == "node" || word == "rank") return By::node;
  if (word == "host") return By::host;
  if (word == "op") return By::op;
  throw BadInput(fmt::format("cannot rank by '{}'; choose step, node, rank, host or op", word));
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
  if (options.by == By::step) return {top_steps(sources, options)};
  if (options.filter.any()) {
    throw BadInput("a node, host, op or kind chooses among steps; rank by step, or leave it out");
  }
  return top_costs(sources, options);
}

}  // namespace lastin::query
