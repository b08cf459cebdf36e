// `top --by file`: the files that late ops were blocked on.
#include <fmt/format.h>

#include <algorithm>

#include "query/sweep.h"
#include "query/top.h"
#include "query/windows.h"
#include "query/words.h"

namespace lastin::query {
namespace {

// No shorter delay is sampled twice, so summaries that have no other need not be opened.
constexpr Nanos kLeastFileDelayNs = kMilli;

struct FileCost {
  Blame blame;
  NodeSet nodes;
  const Source* source = nullptr;
  Nanos total_ns = 0;
};
using FileCosts = std::map<std::string, FileCost>;

void add_file(Generation at, const Cause& cause, FileCosts& costs) {
  if (!cause.file.is_named() || cause.excess_ns() < kLeastFileDelayNs) return;
  Culprit culprit = Culprit::of(cause);
  culprit.excess_ns -=
      culprit.excess_ns / SlowFile::kWhole * (SlowFile::kWhole - cause.file.percent);
  FileCost& cost = costs[std::string(cause.file.path.name())];
  const bool counted = cost.blame.steps > 0 && cost.blame.last == at;
  cost.blame.merge({1, culprit.excess_ns, culprit, at, at, at});
  cost.blame.steps -= counted ? 1 : 0;
  cost.nodes.add(cause.node);
}

void sum_files(const Source& source, Span span, int level, FileCosts& costs) {
  const auto of_record = [&](const Record& record) {
    record.each_cause([&](const Cause& cause) { add_file(record.generation, cause, costs); });
  };
  const auto of_summary = [&](const Summary& summary) {
    const auto may_have_file = [](const OpTally& op) {
      return op.blame.worst.excess_ns >= kLeastFileDelayNs;
    };
    if (std::ranges::any_of(summary.tallies.ops, may_have_file))
      sum_files(source, span_of(summary.block), summary.block.level - 1, costs);
  };
  const Sweep sweep{.level = level, .walked_only = true, .saved = of_record, .summary = of_summary};
  sweep.run(source, span);
}

Json file_json(const std::string& path, const FileCost& cost) {
  const Blame& blame = cost.blame;
  Json worst = {{"generation", blame.worst_at}};
  worst.update(culprit_json(blame.worst));
  const double share =
      static_cast<double>(blame.excess_ns) / static_cast<double>(std::max<Nanos>(cost.total_ns, 1));
  return {
      {"run", cost.source->run->name}, {"file", path},         {"nodes", cost.nodes.to_string()},
      {"lost_ns", blame.excess_ns},    {"steps", blame.steps}, {"barrier", cost.source->barrier()},
      {"share", std::min(share, 1.0)}, {"first", blame.first}, {"last", blame.last},
      {"worst", std::move(worst)}};
}

}  // namespace

Ranking top_files(std::span<const Source> sources, const TopOptions& options) {
  Ranking result;
  FileCosts worst;
  const std::vector<Window> windows = resolve_all(sources, options.range);
  for (const Source& source : sources) {
    const Window& window = windows[&source - sources.data()];
    if (result.doubt.empty()) result.doubt = window.doubt;
    FileCosts costs;
    if (!window.settled.empty()) sum_files(source, window.settled, kTopLevel, costs);
    const Nanos total_ns = costs.empty() ? 0 : period_of(source, window.settled).length_ns();
    // One delay may have held up several barriers.
    for (const auto& [path, cost] : costs) {
      if (FileCost& most = worst[path]; cost.blame.excess_ns > most.blame.excess_ns)
        most = {cost.blame, cost.nodes, &source, total_ns};
    }
  }
  std::vector<std::pair<std::string, FileCost>> rows(worst.begin(), worst.end());
  std::ranges::stable_sort(rows, std::greater(),
                           [](const auto& row) { return row.second.blame.excess_ns; });
  rows.resize(std::min(rows.size(), options.limit));
  for (const auto& [path, cost] : rows) result.items.push_back(file_json(path, cost));
  return result;
}

std::string top_files_text(const Ranking& ranking, std::string_view node_word) {
  if (ranking.items.empty()) return "No saved step is known to have been held up by a file.\n";
  const std::string nodes = fmt::format("{}s", node_word);
  Table table({">cost up to", ">share", ">steps", nodes, "worst", "file"});
  for (const Json& row : ranking.items) {
    const Json& worst = row["worst"];
    table.row({time_text(row["lost_ns"]), fmt::format("{:.2f}%", 100 * row["share"].get<double>()),
               text_of(row["steps"]), text_of(row["nodes"]),
               fmt::format("{} {}: {}", text_of(row["barrier"]), text_of(worst["generation"]),
                           change_text(worst["excess_ns"])),
               text_of(row["file"])});
  }
  return table.str();
}

}  // namespace lastin::query
