#include "query/commands/compare/compare.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <map>

#include "query/commands/compare/counterpart.h"
#include "query/commands/compare/differences.h"
#include "query/commands/compare/paired_ops.h"
#include "query/commands/compare/step_spread.h"
#include "query/commands/profile/profile.h"
#include "query/commands/top/top.h"
#include "query/read/escape.h"
#include "query/read/sweep.h"
#include "query/read/words.h"
#include "query/routines/routine_changes.h"
#include "query/routines/routine_profile.h"
#include "query/routines/routine_top.h"
#include "query/steps/components.h"
#include "query/totals/path_rows.h"
#include "store/reader/run_pattern.h"

namespace lastin::query {
namespace {

Nanos mean_ns(Nanos total_ns, std::uint64_t count) {
  return count == 0 ? 0 : total_ns / static_cast<Nanos>(count);
}

class Comparison {
 public:
  Comparison(bool across_builds, const Windows& asked)
      : across_builds_(across_builds), asked_(asked) {}

  Json add_run(const Source& source, Range range, std::size_t side) {
    const Window window = resolve(source, range);
    if (doubt_.empty()) doubt_ = window.doubt;
    const SpanSums sum =
        sum_span(source, window.settled, Detail::without_chains, SummaryPart::cells_and_ops);
    saved_.at(side) = sum.steps.saved;
    if (sum.steps.saved == 0) {
      if (!doubt_.empty()) throw Unsure(doubt_);
      throw BadInput(fmt::format("run {} has no saved generation of {}{}; choose another",
                                 source.run->name, source.barrier(),
                                 range.from || range.to ? " in that range" : ""));
    }
    sides_.at(side) = {&source, window.settled, sum.steps.total_ns};
    const std::optional<Nanos> spread_ns = step_spread_ns(source, window.settled);
    return {{"run", source.run->name},
            {"from", window.settled.from},
            {"to", window.settled.last()},
            {"saved", sum.steps.saved},
            {"mean_step_ns", mean_ns(sum.steps.total_ns, sum.steps.saved)},
            {"slow_steps", sum.steps.slow},
            {"spread_ns", spread_ns ? Json(*spread_ns) : Json()}};
  }

  // After both runs have been added. A ranking takes about as long as both paths.
  void read_times() {
    std::array<Ranking, 2> rankings;
    read_together(sides_[1].settled,
                  {[&] { add_path(0), add_path(1); }, [&] { rankings[0] = costs_of_nodes(0); },
                   [&] { rankings[1] = costs_of_nodes(1); }});
    for (const std::size_t side : {0, 1}) {
      if (doubt_.empty()) doubt_ = rankings.at(side).doubt;
      for (const Json& row : rankings.at(side).items)
        nodes_[row["node"].get<NodeId>()].total_ns.at(side) = row["lost_ns"].get<Nanos>();
    }
  }

  [[nodiscard]] Nanos pauses_ns(std::size_t side) const {
    return mean_ns(pauses_ns_.at(side), saved_.at(side));
  }

  // The fields that only some comparisons have.
  [[nodiscard]] Json routines(std::uint64_t limit) const {
    Json more = Json::object();
    if (asked_.by_routine)
      more = {{"routines", routines_.rows(limit)}, {"knows_callers", knows_callers_}};
    if (!asked_.routine) return more;
    if (!has_routine_ && doubt_.empty()) {
      throw NotFound(fmt::format(
          "neither side has a routine '{}'; see `lastin profile --by routine`", *asked_.routine));
    }
    more["routine"] = {{"name", *asked_.routine},
                       {"before_ns", routines_.total_ns(0)},
                       {"after_ns", routines_.total_ns(1)},
                       {"change_ns", routines_.total_ns(1) - routines_.total_ns(0)}};
    return more;
  }

  [[nodiscard]] const std::string& doubt() const { return doubt_; }

  [[nodiscard]] Json ops(std::uint64_t limit) const {
    Json rows = Json::array();
    const PairedOps paired = across_builds_ ? paired_across_builds(ops_) : ops_;
    for (const auto* op : most_changed(paired, limit)) {
      const auto& [key, times] = *op;
      Json row = {{"kind", word(key.first)},
                  {"op", key.first == PathKind::op ? Json(times.name(1)) : Json()},
                  {"before_op", key.first == PathKind::op ? Json(times.name(0)) : Json()},
                  {"source", text_or_null(times.source)}};
      row.update(times_json(times));
      row["before_run_ns"] = one_run_json(times, 0);
      row["after_run_ns"] = one_run_json(times, 1);
      rows.push_back(std::move(row));
    }
    return rows;
  }

  [[nodiscard]] Json nodes(const Source& before, const Source& after, std::uint64_t limit) const {
    Json rows = Json::array();
    for (const auto* node : most_changed(nodes_, limit)) {
      Json row = {{"node", node->first},
                  {"host", text_or_null(after.host_of(node->first))},
                  {"before_host", text_or_null(before.host_of(node->first))}};
      row.update(times_json(node->second));
      rows.push_back(std::move(row));
    }
    return rows;
  }

 private:
  struct Side {
    const Source* source = nullptr;
    Span settled;
    Nanos saved_ns = 0;
  };

  [[nodiscard]] Ranking costs_of_nodes(std::size_t side) const {
    const Span settled = sides_.at(side).settled;
    const TopOptions all{.by = By::node,
                         .range = {settled.from, settled.last()},
                         .limit = kMaxNodes,
                         .routine = asked_.routine};
    if (!all.routine) return top_costs({sides_.at(side).source, 1}, all);
    try {
      return top_in_routine({sides_.at(side).source, 1}, all);
    } catch (const NotFound&) {
      return {};  // The other side may have the routine.
    }
  }

  // A step can be dropped although some of its generations are saved, so those are scaled to it.
  void add_path(std::size_t side) {
    const Source& source = *sides_.at(side).source;
    const Span settled = sides_.at(side).settled;
    const Nanos saved_ns = sides_.at(side).saved_ns;
    const RunTotals totals(source);
    const CriticalPath path(source, totals, settled);
    PathRows all_rows = rows_of(path);
    PathShares& rows = all_rows.all;
    const double scale = static_cast<double>(saved_ns) / std::max(rows.path_ns(), 1.0);
    pauses_ns_.at(side) = std::llround(scale * rows.at(PathKind::relay).path_ns);
    if (!asked_.by_routine && !asked_.routine) {
      for (const PathShare& row : rows.all()) add_op(row, scale, side);
      return;
    }
    Routines routines = read_routines(source, doubt_);
    knows_callers_ = knows_callers_ && (routines.knows_callers() || !source.run->mpi);
    const RoutineTimes times = routine_times(path, all_rows, routines);
    const ChosenRoutine chosen(routines, asked_.routine.value_or(""));
    routines_.add(side, routines, times, scale / static_cast<double>(saved_.at(side)),
                  asked_.routine ? &chosen : nullptr, node_word(*source.run));
    for (const PathShare& row : rows.all()) {
      const double share = !asked_.routine            ? 1
                           : row.kind == PathKind::op ? chosen.share_of(row.op, path.period())
                                                      : 0;
      if (share > 0) add_op(row, share * scale, side);
    }
    has_routine_ = has_routine_ || chosen.is_known();
  }

  void add_op(const PathShare& row, double scale, std::size_t side) {
    if (row.path_ns < 1) return;
    PairedTimes& times = ops_[{row.kind, std::string(row.op.name())}];
    times.names.at(side) = row.op.name();
    times.source = row.op.source();
    times.total_ns.at(side) = add_times(times.total_ns.at(side), std::llround(scale * row.path_ns));
    if (row.kind == PathKind::op) times.runs.at(side) += scale * row.runs;
  }

  [[nodiscard]] Nanos each_step_ns(const PairedTimes& times, std::size_t side) const {
    return mean_ns(times.total_ns.at(side), saved_.at(side));
  }
  [[nodiscard]] Nanos change_ns(const PairedTimes& times) const {
    return each_step_ns(times, 1) - each_step_ns(times, 0);
  }
  [[nodiscard]] Json times_json(const PairedTimes& times) const {
    return {{"before_ns", each_step_ns(times, 0)},
            {"after_ns", each_step_ns(times, 1)},
            {"change_ns", change_ns(times)}};
  }
  static Json one_run_json(const PairedTimes& times, std::size_t side) {
    const double runs = times.runs.at(side);
    return runs <= 0 ? Json()
                     : Json(std::llround(static_cast<double>(times.total_ns.at(side)) / runs));
  }

  template <class Map>
  [[nodiscard]] std::vector<const typename Map::value_type*> most_changed(
      const Map& all, std::uint64_t limit) const {
    std::vector<const typename Map::value_type*> rows;
    rows.reserve(all.size());
    for (const auto& row : all) rows.push_back(&row);
    const auto change = [&](const auto* row) { return change_ns(row->second); };
    std::ranges::stable_sort(rows, std::greater(),
                             [&](auto* row) { return std::abs(change(row)); });
    rows.resize(std::min(rows.size(), limit));
    std::ranges::stable_sort(rows, std::greater(), change);
    return rows;
  }

  bool across_builds_;
  const Windows& asked_;
  std::array<Side, 2> sides_;
  std::array<std::uint64_t, 2> saved_{};
  std::array<Nanos, 2> pauses_ns_{};
  RoutineChanges routines_;
  bool has_routine_ = false;
  bool knows_callers_ = true;
  PairedOps ops_;
  std::map<NodeId, PairedTimes> nodes_;
  std::string doubt_;
};

std::string run_cell(const Json& run_ns) { return run_ns.is_null() ? "-" : time_text(run_ns); }

std::string hosts_cell(const Json& row) {
  if (row["before_host"] == row["host"]) return text_of(row["host"]);
  return fmt::format("{}, then {}", text_of(row["before_host"]), text_of(row["host"]));
}

// How much of the change may be chance.
std::string chance_text(const Json& comparison, std::string_view node_word) {
  const Nanos change_ns = comparison["change_ns"];
  const Nanos pauses_ns = comparison["pauses_change_ns"];
  const bool has_pauses = 20 * std::abs(pauses_ns) > std::abs(change_ns);
  std::string text = has_pauses ? fmt::format("\nPauses of {}s make {} of that.", node_word,
                                              change_text(pauses_ns))
                                : "";
  if (comparison["beyond_spread"].is_null()) return text;
  return text + fmt::format("{} {} the generations' own spread of {}.",
                            has_pauses ? fmt::format(" The rest, {}, is",
                                                     change_text(change_ns - pauses_ns))
                                       : "\nThat is",
                            comparison["beyond_spread"].get<bool>() ? "beyond" : "within",
                            time_text(std::max(comparison["before"]["spread_ns"],
                                               comparison["after"]["spread_ns"])));
}

std::string ops_change_text(const Json& comparison, std::string_view node_word) {
  if (comparison.contains("routines")) {
    return "Routines, by their time on the critical path in a mean generation:\n" +
           routine_changes_text(comparison["routines"]) +
           std::string(comparison["knows_callers"].get<bool>() ? "" : kNoCallers);
  }
  Table ops({"op", ">before", ">after", ">change", ">one run before", ">after"});
  for (const Json& row : comparison["ops"]) {
    ops.row({profile_row_text(row, node_word), time_text(row["before_ns"]),
             time_text(row["after_ns"]), change_text(row["change_ns"]),
             run_cell(row["before_run_ns"]), run_cell(row["after_run_ns"])});
  }
  return "Ops, by their time on the critical path in a mean generation:\n" + ops.str("  ");
}

}  // namespace

Json compare(const Source& before, const Source& after, std::uint64_t limit,
             const Windows& windows) {
  check_limit(limit, kMaxTopRows, "the limit");
  Comparison comparison(after.run->mpi && before.run->id != after.run->id, windows);
  Json earlier = comparison.add_run(before, windows.before, 0);
  Json later = comparison.add_run(after, windows.after, 1);
  comparison.read_times();
  earlier["pauses_ns"] = comparison.pauses_ns(0);
  later["pauses_ns"] = comparison.pauses_ns(1);
  if (before.run->name == after.run->name && before.run->id != after.run->id) {
    earlier["selector"] = full_name(*before.run);
    later["selector"] = full_name(*after.run);
  }
  const std::vector<Component> components = components_of(*after.reader, *after.run);
  const auto change_in = [&](const char* field) {
    return later[field].get<Nanos>() - earlier[field].get<Nanos>();
  };
  const Json& spread_ns = std::max(earlier["spread_ns"], later["spread_ns"]);  // Null is the least.
  const Nanos rest_ns = change_in("mean_step_ns") - change_in("pauses_ns");
  std::string doubt = comparison.doubt();
  const Json different = differences(before, after, doubt);
  Json answer = {
      {"barrier", after.barrier()},
      {"component", text_or_null(owner_name(components, after))},
      {"doubt", text_or_null(doubt)},
      {"before", earlier},
      {"after", later},
      {"change_ns", change_in("mean_step_ns")},
      {"pauses_change_ns", change_in("pauses_ns")},
      {"beyond_spread", spread_ns.is_null() ? Json() : Json(std::abs(rest_ns) > spread_ns)},
      {"ops", comparison.ops(limit)},
      {"nodes", comparison.nodes(before, after, limit)}};
  answer.update(different);
  answer.update(comparison.routines(limit));
  return answer;
}

Listing<Json> compare_all(std::span<const Source> before, std::span<const Source> after,
                          std::uint64_t limit, const Windows& windows,
                          const std::optional<StepChoice>& choice) {
  Listing<Json> result;
  const auto has_saved = [&](const Source& source, Range range) {
    if (range.to && *range.to < source.log.info.first && range.from <= range.to) return false;
    const Window window = resolve(source, range);
    if (result.doubt.empty()) result.doubt = window.doubt;
    return nearest_saved(source, window.settled, Direction::forward).has_value();
  };
  for (const Source& earlier : before) {
    // The main loop may be `step` in one run, and `step@main:9` in one whose set-up took longer.
    const auto later = std::ranges::find_if(after, [&](const Source& one) {
      return one.barrier() == earlier.barrier() ||
             (one.log.holds_steps() && earlier.log.holds_steps());
    });
    if (later == after.end()) continue;
    const Source like = counterpart(earlier, *later, choice);
    if (has_saved(earlier, windows.before) && has_saved(like, windows.after)) {
      const Json& row = result.items.emplace_back(compare(earlier, like, limit, windows));
      if (result.doubt.empty() && !row["doubt"].is_null()) result.doubt = text_of(row["doubt"]);
    }
  }
  if (result.items.empty() && result.doubt.empty()) {
    const bool ranged =
        windows.before.from || windows.before.to || windows.after.from || windows.after.to;
    throw BadInput(fmt::format(
        "the runs share no barrier with saved generations{}; see `lastin barriers --run NAME`",
        ranged ? " in that range" : ""));
  }
  return result;
}

std::string compare_text(const Json& comparison, std::string_view node_word) {
  const Json& before = comparison["before"];
  const Json& after = comparison["after"];
  const double before_ns = std::max(before["mean_step_ns"].get<double>(), 1.0);
  const auto side = [&](const Json& one) {
    if (one.contains("selector")) return text_of(one["selector"]);
    return before["run"] != after["run"]
               ? text_of(one["run"])
               : fmt::format("{} to {}", text_of(one["from"]), text_of(one["to"]));
  };
  std::string text = printable(
      fmt::format("A generation of {} took {} on average in {}, and {} in {}: {} ({:+.1f}%).",
                  text_of(comparison["barrier"]) +
                      (comparison["component"].is_null()
                           ? ""
                           : fmt::format(" ({})", text_of(comparison["component"]))),
                  time_text(before["mean_step_ns"]), side(before), time_text(after["mean_step_ns"]),
                  side(after), change_text(comparison["change_ns"]),
                  100 * comparison["change_ns"].get<double>() / before_ns));
  text += chance_text(comparison, node_word);
  if (comparison.contains("routine")) {
    const Json& routine = comparison["routine"];
    text += '\n' +
            printable(fmt::format("In it, {} took {}, and then {}: {}.", text_of(routine["name"]),
                                  time_text(routine["before_ns"]), time_text(routine["after_ns"]),
                                  change_text(routine["change_ns"])));
  }
  text += '\n';
  if (before["run"] != after["run"] || before.contains("selector"))
    text += differences_text(comparison, node_word);
  text += '\n' + ops_change_text(comparison, node_word);
  if (comparison["nodes"].empty()) {
    return text + fmt::format("\nNo {} was a cause in either run.\n", node_word);
  }

  Table nodes({fmt::format(">{}", node_word), "host", ">before", ">after", ">change"});
  for (const Json& row : comparison["nodes"]) {
    nodes.row({text_of(row["node"]), hosts_cell(row), time_text(row["before_ns"]),
               time_text(row["after_ns"]), change_text(row["change_ns"])});
  }
  return fmt::format("{}\n{}s, by the excess that they caused in a mean generation:\n{}", text,
                     capitalised(node_word), nodes.str("  "));
}

}  // namespace lastin::query
