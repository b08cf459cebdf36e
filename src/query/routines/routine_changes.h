// `compare --by routine`.
#pragma once

#include <array>

#include "query/routines/routine_times.h"

namespace lastin::query {

// Routines are matched by their names and their callers', so an edit that moves lines does no harm.
class RoutineChanges {
 public:
  // Side 0 is before, and 1 after. The times count `scale` times. With `chosen`, only its own do.
  void add(std::size_t side, const Routines& routines, const RoutineTimes& times, double scale,
           const ChosenRoutine* chosen, std::string_view node_word);

  // The `limit` that changed most, from worse to better: {routine, callers, before_ns, after_ns,
  // change_ns, own_change_ns, paused_change_ns}. A routine is left out if one that it calls had
  // nearly all of its change.
  [[nodiscard]] Json rows(std::uint64_t limit) const;
  // Of all that were added.
  [[nodiscard]] Nanos total_ns(std::size_t side) const;

 private:
  std::map<std::vector<std::string>, std::array<RoutineTime, 2>> times_;
};

std::string routine_changes_text(const Json& rows);

}  // namespace lastin::query
