// `top --by file`: the files that late ops were blocked on.
#include <fmt/format.h>

#include <algorithm>

#include "blame/cause_sum.h"
#include "query/commands/top/top.h"
#include "query/read/sweep.h"
#include "query/read/words.h"
#include "query/steps/derived_steps.h"
#include "query/steps/step_source.h"
#include "query/totals/windows.h"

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

using FileParts = std::map<std::string, double>;  // In nanoseconds, by path.

class FileSums {
 public:
  explicit FileSums(const Source& source) : source_(source) {}

  void add(Span span, int level) {
    const auto of_record = [&](const Record& record) {
      record.each_cause([&](const Cause& cause) { add_files(record, cause); });
    };
    const auto of_summary = [&](const Summary& summary) {
      const auto may_have_file = [](const OpTally& op) {
        return op.blame.worst.excess_ns >= kLeastFileDelayNs;
      };
      if (std::ranges::any_of(summary.tallies.ops, may_have_file) &&
          (!source_.derived || source_.derived->may_have_files(summary.block)))
        add(span_of(summary.block), summary.block.level - 1);
    };
    const Sweep sweep{.level = level,
                      .part = SummaryPart::cells_and_ops,
                      .walked_only = true,
                      .saved = of_record,
                      .summary = of_summary};
    sweep.run(source_, span);
  }
  [[nodiscard]] const FileCosts& costs() const { return costs_; }

 private:
  void add_files(const Record& record, const Cause& cause) {
    if (cause.file.percent == 0 || cause.excess_ns() < kLeastFileDelayNs) return;
    FileParts parts;
    if (record.step && cause.runs > 1 && cause.file.percent < SlowFile::kWhole)
      parts = parts_in_generations(*record.step, cause);
    if (cause.file.is_named())
      parts[std::string(cause.file.path.name())] = cause.file.part_ns(cause.excess_ns());
    const Generation at = record.generation;
    for (const auto& [path, part_ns] : parts) {
      Culprit culprit = Culprit::of(cause);
      culprit.excess_ns = static_cast<Nanos>(part_ns);
      FileCost& cost = costs_[path];
      const bool counted = cost.blame.steps > 0 && cost.blame.last == at;
      cost.blame.merge({1, culprit.excess_ns, culprit, at, at, at});
      cost.blame.steps -= counted ? 1 : 0;
      cost.nodes.add(cause.node);
    }
  }

  // A step's cause sums its generations' and keeps only one file, which may have under half of it.
  FileParts parts_in_generations(const Step& step, const Cause& sum) {
    FileParts parts;
    Nanos all_ns = 0;
    const auto of_cause = [&](const Cause& cause) {
      if (!same_culprit(cause, sum)) return;
      all_ns = add_times(all_ns, cause.excess_ns());
      if (cause.file.is_named())
        parts[std::string(cause.file.path.name())] += cause.file.part_ns(cause.excess_ns());
    };
    const Sweep sweep{.level = kEntriesOnly,
                      .walked_only = true,
                      .saved = [&](const Record& record) { record.each_cause(of_cause); }};
    if (!barrier_ || barrier_->barrier() != step.barrier.name())
      barrier_ = barrier_of(source_, step);
    sweep.run(*barrier_, resolve(*barrier_, {step.first, step.last}).settled);
    // The step is not charged what every step has.
    const double kept = static_cast<double>(sum.excess_ns()) /
                        static_cast<double>(std::max(all_ns, sum.excess_ns()));
    for (auto& [path, part_ns] : parts) part_ns *= kept;
    return parts;
  }

  const Source& source_;
  std::optional<Source> barrier_;  // That of the latest step to need it.
  FileCosts costs_;
};

FileCosts sum_files(const Source& source, Span settled) {
  const auto of_part = [&](Span part) {
    FileSums sums(source);
    sums.add(part, kTopLevel);
    return sums.costs();
  };
  FileCosts all;
  for (const FileCosts& part : sums_of_parts(settled, of_part)) {
    for (const auto& [path, cost] : part) {
      all[path].blame.merge(cost.blame);
      all[path].nodes.add(cost.nodes);
    }
  }
  return all;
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
    const FileCosts costs = sum_files(source, window.settled);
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
