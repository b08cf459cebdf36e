#include "query/top.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "query/sweep.h"
#include "query/words.h"

namespace lastin::query {
namespace {

Json step_json(const Source& source, const Record& record) {
  Json cause;
  if (const auto& found = record.cause) {
    cause = {{"kind", word(found->kind)},
             {"node", found->node},
             {"peer", found->peer},
             {"host", text_or_null(source.host_of(found->node))},
             {"op", found->op.name()},
             {"source", text_or_null(found->op.source())},
             {"duration_ns", found->duration_ns},
             {"typical_ns", found->typical_ns},
             {"excess_ns", found->excess_ns()}};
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
    throw BadInput(fmt::format("there is no node {}: the run has {}, numbered from 0",
                               raw(*filter.node), count_text(run.nodes, "node")));
  }
  if (filter.host && std::ranges::count(run.hosts, *filter.host, &HostInfo::name) == 0) {
    throw NotFound(
        fmt::format("the run has no host '{}'; see `lastin top --by host`", *filter.host));
  }
}

Listing<Json> top_steps(std::span<const Source> sources, const TopOptions& options) {
  Listing<Json> result;
  std::vector<std::pair<const Source*, Record>> steps;
  for (const Source& source : sources) {
    check_filter(*source.run, options.filter);
    const Window window = resolve(source, options.range);
    if (result.doubt.empty()) result.doubt = window.doubt;
    for (Record& record : worst_steps(source, window.settled, options.filter, options.limit)) {
      steps.emplace_back(&source, std::move(record));
    }
    std::ranges::stable_sort(steps, std::greater(), [&](const auto& step) {
      return step_score(step.second, options.filter);
    });
    steps.resize(std::min(steps.size(), options.limit));
  }
  for (const auto& [source, record] : steps) result.items.push_back(step_json(*source, record));
  return result;
}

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
  // The barrier that it cost most: generations of different barriers do not compare.
  const Source* source = nullptr;
  Blame blame;
  std::uint64_t saved = 0;
  Nanos total_ns = 0;
};

std::map<Who, Blame> blames(const Source& source, const Tallies& tallies, By by) {
  std::map<Who, Blame> all;
  if (by == By::op) {
    for (const OpTally& tally : tallies.ops) {
      if (tally.blame.steps == 0) continue;
      all[{{}, std::string(tally.op.name()), tally.kind, std::string(tally.op.source())}] =
          tally.blame;
    }
    return all;
  }
  for (const NodeTally& tally : tallies.nodes) {
    all[by == By::node ? Who{tally.node} : Who{{}, std::string(source.host_of(tally.node))}].merge(
        tally.blame);
  }
  return all;
}

// A step has one cause, so a node that is always slow is often hidden behind a worse one: a quarter
// of the steps is enough, if they are spread over the run. A short spell counts as one-off.
std::string_view pattern(const Blame& blame, std::uint64_t saved) {
  const std::uint64_t spread = blame.last - blame.first + 1;
  if (blame.steps >= 10 && 4 * blame.steps >= saved && 2 * spread >= saved) return "always";
  const bool one_spell = spread <= 2 * blame.steps && 10 * blame.steps <= saved;
  return blame.steps == 1 || one_spell ? "one-off" : "recurring";
}

Json cost_json(const Who& who, const Cost& cost, By by) {
  const Source& source = *cost.source;
  Json row = {{"run", source.run->name}};
  if (by == By::node) {
    row["node"] = who.node;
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
  Json worst = {{"generation", blame.worst_at}};
  worst.update(culprit_json(blame.worst));
  const double share =
      static_cast<double>(blame.excess_ns) / static_cast<double>(std::max<Nanos>(cost.total_ns, 1));
  row.update({{"lost_ns", cost.lost_ns},
              {"steps", cost.steps},
              {"barrier", source.barrier()},
              {"of_steps", cost.saved},
              {"share", std::min(share, 1.0)},
              {"pattern", pattern(blame, cost.saved)},
              {"first", blame.first},
              {"last", blame.last},
              {"worst", std::move(worst)}});
  return row;
}

Listing<Json> top_costs(std::span<const Source> sources, const TopOptions& options) {
  Listing<Json> result;
  std::map<Who, Cost> costs;
  for (const Source& source : sources) {
    const Window window = resolve(source, options.range);
    if (result.doubt.empty()) result.doubt = window.doubt;
    const Totals sum = totals(source, window.settled, Detail::without_chains);
    for (const auto& [who, blame] : blames(source, sum.tallies, options.by)) {
      Cost& cost = costs[who];
      if (cost.source == nullptr || blame.excess_ns > cost.blame.excess_ns) {
        cost = {cost.lost_ns, cost.steps, &source, blame, sum.steps.saved, sum.steps.total_ns};
      }
      cost.lost_ns = add_times(cost.lost_ns, blame.excess_ns);
      cost.steps += blame.steps;
    }
  }
  std::vector<std::pair<Who, Cost>> rows(costs.begin(), costs.end());
  std::ranges::stable_sort(rows, std::greater(),
                           [](const auto& row) { return row.second.lost_ns; });
  rows.resize(std::min(rows.size(), options.limit));
  for (const auto& [who, cost] : rows) result.items.push_back(cost_json(who, cost, options.by));
  return result;
}

}  // namespace

By parse_by(std::string_view word) {
  if (word == "step") return By::step;
  if (word == "node") return By::node;
  if (word == "host") return By::host;
  if (word == "op") return By::op;
  throw BadInput(fmt::format("cannot rank by '{}'; choose step, node, host or op", word));
}

CauseKind parse_cause_kind(std::string_view text) {
  for (const CauseKind kind : {CauseKind::op, CauseKind::message, CauseKind::relay}) {
    if (word(kind) == text) return kind;
  }
  throw BadInput(fmt::format("'{}' is no kind of cause; choose op, message or relay", text));
}

Listing<Json> top(std::span<const Source> sources, const TopOptions& options) {
  check_limit(options.limit, kMaxTopRows, "the limit");
  if (options.by == By::step) return top_steps(sources, options);
  if (options.filter.any()) {
    throw BadInput("a node, host, op or kind chooses among steps; rank by step, or leave it out");
  }
  return top_costs(sources, options);
}

}  // namespace lastin::query
