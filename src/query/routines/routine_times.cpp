#include "query/routines/routine_times.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "query/commands/profile/profile.h"
#include "query/read/fact_pieces.h"
#include "query/read/words.h"

namespace lastin::query {
namespace {

bool names_routine(std::string_view wanted, std::string_view name) {
  if (name.size() < wanted.size()) return false;
  const std::string_view scope = name.substr(0, name.size() - wanted.size());
  const auto lower = [](unsigned char one) { return std::tolower(one); };
  return (scope.empty() || scope.ends_with("::")) &&
         std::ranges::equal(name.substr(scope.size()), wanted, {}, lower, lower);
}

// Summaries have no op for a pause or a slow message, but the windows know how much each op and
// call was delayed. What an op's own excess leaves of that is theirs.
PathShares pauses_by_label(PathRows& rows) {
  PathShares paused;
  for (const PathShare& one : rows.delayed.all()) {
    const double left_ns = one.path_ns - rows.caused.at(PathKind::op, {}, one.op).path_ns;
    if (left_ns > 0) paused.at(PathKind::op, {}, one.op).path_ns = left_ns;
  }
  return paused;
}

}  // namespace

Routines read_routines(const Source& source, std::string& doubt) {
  std::vector<CallTree> pieces;
  each_fact_piece(source, kCallTreeLog, doubt,
                  [&](std::string_view piece) { pieces.push_back(decode_call_tree(piece)); });
  return Routines(pieces, source.run->mpi);
}

bool ChosenRoutine::holds(Routines::Id routine) const {
  for (; routine != Routines::kTop; routine = routines_.all()[routine].caller) {
    if (names_routine(name_, routines_.all()[routine].name)) return true;
  }
  return false;
}

double ChosenRoutine::share_of(const Label& op, Period period) const {
  double share = 0;
  for (const Routines::Part& part : routines_.parts_of(op, period.from_ns, period.to_ns))
    share += holds(part.routine) ? part.share : 0;
  return share;
}

bool ChosenRoutine::is_known() const {
  return std::ranges::any_of(std::span(routines_.all()).subspan(1),
                             [&](const auto& one) { return names_routine(name_, one.name); });
}

void ChosenRoutine::check(const Source& source, const std::string& doubt) const {
  if (is_known() || !doubt.empty()) return;
  throw NotFound(fmt::format("run {} has no routine '{}'{}; see `lastin profile --by routine`",
                             source.run->name, name_,
                             source.run->mpi ? " that leads to an MPI call or a region" : ""));
}

std::string rest_name(PathKind kind, std::string_view node_word) {
  return profile_row_text({{"kind", word(kind)}, {"op", nullptr}}, node_word);
}

RoutineTimes routine_times(const CriticalPath& path, PathRows rows, Routines& routines) {
  RoutineTimes result{.period = path.period(), .saved_ns = std::llround(rows.all.path_ns())};
  routines.note_runs(rows.all, result.period.length_ns());
  std::vector<RoutineTime>& times = result.of_routines;
  const auto add = [&](const Label& label, double time_ns, bool paused) {
    const auto parts = routines.parts_of(label, result.period.from_ns, result.period.to_ns);
    times.resize(routines.all().size());
    Routines::Id holder = parts.front().routine;
    for (const Routines::Part& part : parts) holder = routines.holder_of(holder, part.routine);
    for (const auto& [routine, share] : parts) {
      times[routine].own_ns += share * time_ns;
      for (Routines::Id one = routine; one != Routines::kTop; one = routines.all()[one].caller) {
        times[one].path_ns += share * time_ns;
        times[one].paused_ns += paused ? share * time_ns : 0;
        times[one].estimated_ns += one > holder ? share * time_ns : 0;
      }
    }
  };
  for (const PathShare& row : rows.all.all()) {
    row.kind == PathKind::op ? add(row.op, row.path_ns, false)
                             : void(result.rest.at(row.kind).path_ns = row.path_ns);
  }
  if (!path.source().run->mpi) return result;

  for (const PathShare& call : rows.in_calls.all()) {
    add(call.op, call.path_ns, false);
    result.rest.at(call.kind).path_ns -= call.path_ns;
  }
  const PathShares paused = pauses_by_label(rows);
  double of_kinds_ns = 0;
  for (const PathShare& row : rows.caused.all())
    of_kinds_ns += row.kind != PathKind::op ? row.path_ns : 0;
  const double placed_ns = std::min(paused.path_ns(), of_kinds_ns);
  if (placed_ns <= 0) return result;
  const double scale = placed_ns / paused.path_ns();
  for (const PathShare& one : paused.all()) add(one.op, scale * one.path_ns, true);
  for (const PathShare& row : rows.caused.all()) {
    if (row.kind != PathKind::op)
      result.rest.at(row.kind).path_ns -= row.path_ns * placed_ns / of_kinds_ns;
  }
  return result;
}

}  // namespace lastin::query
