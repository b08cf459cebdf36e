#include "query/routines/routine_profile.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <numeric>

#include "query/commands/profile/profile.h"
#include "query/read/escape.h"
#include "query/read/words.h"

namespace lastin::query {
namespace {

using RoutinePath = std::vector<std::string>;

RoutinePath path_of_row(const Json& row) {
  auto path = row["callers"].get<RoutinePath>();
  path.push_back(row["routine"]);
  return path;
}

// Dropped generations count as `folded`, as they do by op.
RoutineTimes whole_times(const Source& source, const RunTotals& totals, Span settled,
                         Routines& routines) {
  RoutineTimes times = routine_times(CriticalPath(source, totals, settled), routines);
  times.rest.at(PathKind::folded).path_ns +=
      static_cast<double>(times.period.length_ns() - times.saved_ns);
  return times;
}

// With `usual`, a row is there if either has time in it.
std::vector<Json> routine_rows(const Source& source, const Routines& routines, RoutineTimes times,
                               const ChosenRoutine* chosen, RoutineTimes* usual = nullptr) {
  std::vector<Json> rows;
  const Nanos elapsed_ns = times.period.length_ns();
  const auto add = [&](std::string_view kind, RoutinePath callers, const RoutineTime& time,
                       const RoutineTime& usually) {
    if (time.path_ns < 1 && usually.path_ns < 1) return;
    const std::string name = std::move(callers.back());
    callers.pop_back();
    rows.push_back({{"run", source.run->name},
                    {"barrier", source.barrier()},
                    {"kind", kind},
                    {"routine", name},
                    {"callers", callers},
                    {"path_ns", std::llround(time.path_ns)},
                    {"own_ns", std::llround(time.own_ns)},
                    {"paused_ns", std::llround(time.paused_ns)},
                    {"estimated_ns", std::llround(time.estimated_ns)},
                    {"share", time.path_ns / static_cast<double>(std::max<Nanos>(elapsed_ns, 1))},
                    {"elapsed_ns", elapsed_ns},
                    {"knows_callers", routines.knows_callers()}});
    if (usual == nullptr) return;
    const auto known = [&](double time_ns) {
      return usual->saved_ns > 0 ? Json(std::llround(time_ns)) : Json();
    };
    rows.back().update(
        {{"usual_ns", known(usually.path_ns)}, {"usual_own_ns", known(usually.own_ns)}});
  };
  RoutineTimes none;
  RoutineTimes& other = usual != nullptr ? *usual : none;
  for (RoutineTimes* one : {&times, &other}) one->of_routines.resize(routines.all().size());
  for (Routines::Id id = 1; id < routines.all().size(); ++id) {
    if (chosen != nullptr && !chosen->holds(id)) continue;
    add(routines.all()[id].is_region ? "region" : "routine", routines.names_down_to(id),
        times.of_routines[id], other.of_routines[id]);
  }
  for (std::uint8_t number = 0; chosen == nullptr && number <= raw(PathKind::folded); ++number) {
    const auto kind = static_cast<PathKind>(number);
    add(word(kind), {rest_name(kind, node_word(*source.run))},
        RoutineTime::of_rest(times.rest.at(kind)), RoutineTime::of_rest(other.rest.at(kind)));
  }
  sort_as_tree(rows);
  return rows;
}

// Those of the neighbours whose length is nearest to the usual one.
std::vector<Generation> ordinary_near(const Source& source, Generation generation) {
  constexpr std::uint64_t kNeighbours = 8;
  constexpr std::size_t kMostTaken = 4;
  const Generation from{raw(generation) - std::min(raw(generation), kNeighbours)};
  std::vector<std::pair<Nanos, Generation>> found;
  const auto take = [&](const Record& record) {
    if (record.generation != generation && record.usual_ns && !is_slow(record))
      found.emplace_back(std::abs(record.duration_ns - *record.usual_ns), record.generation);
  };
  Sweep{.level = kEntriesOnly, .saved = take}.run(
      source, resolve(source, {}).settled.within({from, generation + kNeighbours + 1}));
  std::ranges::sort(found);
  std::vector<Generation> nearest;
  for (const auto& [off_ns, one] : std::span(found).first(std::min(found.size(), kMostTaken)))
    nearest.push_back(one);
  return nearest;
}

Listing<Json> ops_in_routine(const Source& source, Range range, Routines& routines,
                             const ChosenRoutine& chosen) {
  Listing<Json> all = profile_by_op(source, range);
  const Period period = period_of(source, resolve(source, range).settled);
  PathShares runs;
  for (const Json& row : all.items) {
    if (!row["op"].is_null()) runs.at(PathKind::op, {}, op_of_row(row)).runs = row["runs"];
  }
  routines.note_runs(runs, period.length_ns());
  Listing<Json> result{.doubt = all.doubt};
  for (Json& row : all.items) {
    if (row["op"].is_null()) continue;
    const double share = chosen.share_of(op_of_row(row), period);
    if (share * row["path_ns"].get<double>() < 1) continue;
    for (const char* field : {"runs", "path_ns", "imbalance_ns", "noise_ns"}) {
      if (!row[field].is_null()) row[field] = std::llround(share * row[field].get<double>());
    }
    row["share"] = share * row["share"].get<double>();
    result.items.push_back(std::move(row));
  }
  std::ranges::stable_sort(result.items, std::greater(),
                           [](const Json& row) { return row["path_ns"].get<Nanos>(); });
  return result;
}

struct UseInRoutine {
  NodeSet nodes;
  double path_ns = 0;
  double work_ns = 0;
  double wait_ns = 0;
  double off_cpu_ns = 0;
  double covered_ns = 0;
};

Listing<Json> nodes_in_routine(const Source& source, By by, Range range,
                               const ChosenRoutine& chosen, const NodeSet& nodes) {
  const Window window = resolve(source, range);
  const RunTotals totals(source);
  Listing<Json> result{.doubt = window.doubt.empty() ? totals.doubt() : window.doubt};
  const CriticalPath path(source, totals, window.settled);
  std::vector<UseInRoutine> uses;
  std::vector<std::size_t> places(source.run->nodes, SIZE_MAX);  // In those, by node.
  std::map<std::string_view, std::size_t> hosts;
  for (const NodeId node : nodes.nodes()) {
    if (raw(node) >= places.size()) break;
    const std::size_t place =
        by == By::host ? hosts.try_emplace(source.host_of(node), uses.size()).first->second
                       : uses.size();
    uses.resize(std::max(uses.size(), place + 1));
    uses[places[raw(node)] = place].nodes.add(node);
  }
  UseInRoutine unlisted;
  const auto use_of = [&](NodeId node) -> UseInRoutine& {
    return raw(node) < places.size() && places[raw(node)] != SIZE_MAX ? uses[places[raw(node)]]
                                                                      : unlisted;
  };
  std::unordered_map<std::uint64_t, double> known_shares;
  const auto shares_in = [&](const TotalsWindow& one) {
    std::vector<double> shares;
    for (const Label& op : one.ops) {
      const auto [share, is_new] = known_shares.try_emplace(op.hash());
      if (is_new) share->second = chosen.share_of(op, path.period());
      shares.push_back(share->second);
    }
    return shares;
  };
  path.each_window([&](const TotalsWindow& one) {
    const std::vector<double> shares = shares_in(one);
    for (const PathTotals& row : one.path->rows) {
      if (one.path->kinds[row.op] == PathKind::op)
        use_of(row.node).path_ns +=
            shares[row.op] * static_cast<double>(row.path_ns + row.caused_ns);
    }
  });
  totals.each_of_nodes({path.period()}, [&](const TotalsWindow& one) {
    const std::vector<double> shares = shares_in(one);
    const double inside = Period::of(one).share_in(path.period());
    std::vector<bool> covered(places.size());
    for (const OpTotals& row : one.rows) {
      UseInRoutine& use = use_of(row.node);
      const double share = inside * shares[row.op];
      use.work_ns += share * static_cast<double>(row.work_ns);
      use.wait_ns += share * static_cast<double>(row.wait_ns);
      use.off_cpu_ns += share * static_cast<double>(row.off_cpu_ns);
      if (&use == &unlisted || covered[raw(row.node)]) continue;
      covered[raw(row.node)] = true;
      use.covered_ns += inside * static_cast<double>(Period::of(one).length_ns());
    }
  });
  std::ranges::stable_sort(uses, std::greater(), [](const UseInRoutine& use) {
    return std::pair(use.work_ns, use.path_ns);
  });
  for (const UseInRoutine& use : uses) {
    const NodeId first{use.nodes.ranges().front().first};
    const auto known = [&](double time_ns) {
      return use.covered_ns > 0 ? Json(std::llround(time_ns)) : Json();
    };
    Json row = {{"run", source.run->name}, {"barrier", source.barrier()}};
    if (by == By::node) row["node"] = first;
    row["host"] = text_or_null(source.host_of(first));
    if (by == By::host) row["nodes"] = use.nodes.to_string();
    row.update({{"last", nullptr},
                {"path_ns", std::llround(use.path_ns)},
                {"work_ns", known(use.work_ns)},
                {"wait_ns", known(use.wait_ns)},
                {"off_cpu_ns", source.run->mpi ? known(use.off_cpu_ns) : Json()},
                {"covered_ns", std::llround(use.covered_ns)}});
    result.items.push_back(std::move(row));
  }
  return result;
}

}  // namespace

Listing<Json> profile_by_routine(const Source& source, Range range,
                                 const std::optional<std::string>& routine) {
  const Window window = resolve(source, range);
  const RunTotals totals(source);
  Listing<Json> result{.doubt = window.doubt.empty() ? totals.doubt() : window.doubt};
  Routines routines = read_routines(source, result.doubt);
  RoutineTimes times = whole_times(source, totals, window.settled, routines);
  const ChosenRoutine chosen(routines, routine.value_or(""));
  if (routine) chosen.check(source, result.doubt);
  result.items = routine_rows(source, routines, std::move(times), routine ? &chosen : nullptr);
  return result;
}

Listing<Json> routines_against_usual(const Source& source, Generation generation) {
  const Window window = resolve(source, {generation, generation});
  const RunTotals totals(source);
  Listing<Json> result{.doubt = window.doubt.empty() ? totals.doubt() : window.doubt};
  Routines routines = read_routines(source, result.doubt);
  RoutineTimes times = whole_times(source, totals, window.settled, routines);
  if (times.saved_ns == 0) return result;
  RoutineTimes usual;
  const std::vector<Generation> ordinary = ordinary_near(source, generation);
  const double weight = 1 / std::max(static_cast<double>(ordinary.size()), 1.0);
  for (const Generation one : ordinary) {
    const RoutineTimes its = whole_times(source, totals, {one, one + 1}, routines);
    usual.of_routines.resize(routines.all().size());
    for (std::size_t id = 0; id < its.of_routines.size(); ++id) {
      usual.of_routines[id].path_ns += weight * its.of_routines[id].path_ns;
      usual.of_routines[id].own_ns += weight * its.of_routines[id].own_ns;
    }
    usual.rest.add(its.rest, weight);
    usual.saved_ns += its.saved_ns;
  }
  result.items = routine_rows(source, routines, std::move(times), nullptr, &usual);
  return result;
}

Listing<Json> profile_in_routine(const Source& source, By by, Range range,
                                 const std::string& routine, const std::optional<NodeSet>& nodes) {
  if (by != By::op && by != By::node && by != By::host)
    throw BadInput("a routine's profile is by routine, op, node, rank or host");
  std::string doubt;
  Routines routines = read_routines(source, doubt);
  const ChosenRoutine chosen(routines, routine);
  Listing<Json> result = by == By::op ? ops_in_routine(source, range, routines, chosen)
                                      : nodes_in_routine(source, by, range, chosen,
                                                         nodes.value_or(default_nodes(source)));
  if (result.doubt.empty()) result.doubt = doubt;
  chosen.check(source, result.doubt);
  return result;
}

Listing<Json> profile_by_word(const Source& source, std::string_view by, Range range,
                              const std::optional<std::string>& routine,
                              const std::optional<NodeSet>& nodes) {
  if (by == "routine") return profile_by_routine(source, range, routine);
  if (by == "component" && !routine) return profile_by_component(source, range);
  if (!routine) return profile(source, parse_by(by), range, nodes);
  return profile_in_routine(source, by == "component" ? By::step : parse_by(by), range, *routine,
                            nodes);
}

void sort_as_tree(std::vector<Json>& rows) {
  std::map<RoutinePath, Nanos> times_ns;
  for (const Json& row : rows) times_ns[path_of_row(row)] += row["path_ns"].get<Nanos>();
  // A row's place is that of each of its callers among their own neighbours, and then its own.
  using Place = std::vector<std::pair<Nanos, std::string>>;
  std::multimap<Place, Json> sorted;
  for (Json& row : rows) {
    Place place;
    RoutinePath so_far;
    for (const std::string& name : path_of_row(row)) {
      so_far.push_back(name);
      if (const auto listed = times_ns.find(so_far); listed != times_ns.end())
        place.emplace_back(-listed->second, place.empty() ? dump(so_far) : name);
    }
    sorted.emplace(std::move(place), std::move(row));
  }
  rows.clear();
  for (auto& [place, row] : sorted) rows.push_back(std::move(row));
}

// No routine is longer than its caller, which comes first.
void keep_first_rows(std::vector<Json>& rows, std::size_t limit) {
  if (rows.size() <= limit) return;
  if (!rows[0].contains("routine")) return rows.resize(limit);
  std::vector<std::size_t> kept(rows.size());
  std::iota(kept.begin(), kept.end(), 0);
  std::ranges::stable_sort(kept, std::greater(),
                           [&](std::size_t i) { return rows[i]["path_ns"].get<Nanos>(); });
  kept.resize(limit);
  std::ranges::sort(kept);
  std::vector<Json> longest;
  longest.reserve(kept.size());
  for (const std::size_t i : kept) longest.push_back(std::move(rows[i]));
  rows = std::move(longest);
}

std::string routine_profile_text(const std::vector<Json>& rows, bool mpi) {
  constexpr std::size_t kDeepestIndent = 20;
  if (rows.empty()) return "No time on the critical path is saved for that.\n";
  Table table({">share", ">on the path", ">its own", "routine"});
  std::vector<RoutinePath> open;  // The listed callers of the row at hand.
  bool has_estimates = false;
  for (const Json& row : rows) {
    const RoutinePath path = path_of_row(row);
    while (!open.empty() && std::ranges::mismatch(open.back(), path).in1 != open.back().end())
      open.pop_back();
    const bool estimated = 10 * row["estimated_ns"].get<Nanos>() > row["path_ns"].get<Nanos>();
    has_estimates = has_estimates || estimated;
    const std::string note = open.empty() && path.size() > 1
                                 ? fmt::format(", in {}", path[path.size() - 2])
                             : row["kind"] == "region" ? " (region)"
                                                       : "";
    table.row({fmt::format("{:.1f}%", 100 * row["share"].get<double>()),
               (estimated ? "~" : "") + time_text(row["path_ns"]), time_text(row["own_ns"]),
               path.back() + note},
              std::string(2 * std::min(open.size(), kDeepestIndent), ' '));
    open.push_back(path);
  }
  return fmt::format(
      "Elapsed: {}\n{}{}{}", time_text(rows.front()["elapsed_ns"]), table.str(),
      has_estimates
          ? "~ Its ops run for other callers too, so their time is divided as their work was.\n"
          : "",
      mpi && !rows.front()["knows_callers"].get<bool>() ? kNoCallers : "");
}

}  // namespace lastin::query
