// A critical path's time by routine, for `profile`, `compare` and `top`.
#pragma once

#include "query/read/json.h"
#include "query/totals/path_rows.h"
#include "record/routines.h"

namespace lastin::query {

// If too few collectors answer, it sets `doubt`, unless that is set.
Routines read_routines(const Source& source, std::string& doubt);

// The part of a program that `--routine` names: a routine, with all that it calls.
class ChosenRoutine {
 public:
  // `name` may leave out a module or class, and its case is ignored. It takes in that routine under
  // all of its callers. The routines must outlive this.
  ChosenRoutine(Routines& routines, std::string name)
      : routines_(routines), name_(std::move(name)) {}

  [[nodiscard]] bool holds(Routines::Id routine) const;
  // How much of the label's time is its own, from 0 to 1.
  [[nodiscard]] double share_of(const Label& op, Period period) const;
  [[nodiscard]] bool is_known() const;
  // Throws NotFound unless it is known, or `doubt` says that more may be saved.
  void check(const Source& source, const std::string& doubt) const;

 private:
  Routines& routines_;
  std::string name_;
};

// Of a row that has an `op` and a `source`.
inline Label op_of_row(const Json& row) {
  return Label(text_of(row["op"]), row["source"].is_null() ? "" : text_of(row["source"]));
}

struct RoutineTime {
  double path_ns = 0;  // With all that it calls, as are the last two.
  double own_ns = 0;
  double paused_ns = 0;     // Its ranks were paused, or a message or lastin was slow.
  double estimated_ns = 0;  // It is a share of ops that have one name here and elsewhere.

  static RoutineTime of_rest(const PathShare& rest) {
    const double time_ns = std::max(rest.path_ns, 0.0);
    return {time_ns, time_ns, rest.kind == PathKind::relay ? time_ns : 0};
  }
};

// What stands for a routine's name where time is in none, as in "(messages)".
std::string rest_name(PathKind kind, std::string_view node_word);

struct RoutineTimes {
  std::vector<RoutineTime> of_routines;  // By id. Routines that were added later are missing.
  PathShares rest;                       // What lies in no routine, by kind.
  Period period;
  Nanos saved_ns = 0;  // What all of them add up to.
};

RoutineTimes routine_times(const CriticalPath& path, PathRows rows, Routines& routines);
inline RoutineTimes routine_times(const CriticalPath& path, Routines& routines) {
  return routine_times(path, rows_of(path), routines);
}

}  // namespace lastin::query
