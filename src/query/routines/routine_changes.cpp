#include "query/routines/routine_changes.h"

#include <algorithm>
#include <cmath>
#include <set>

#include "query/read/words.h"

namespace lastin::query {

void RoutineChanges::add(std::size_t side, const Routines& routines, const RoutineTimes& times,
                         double scale, const ChosenRoutine* chosen, std::string_view node_word) {
  const auto add_one = [&](const std::vector<std::string>& names, const RoutineTime& time) {
    if (time.path_ns < 1) return;
    RoutineTime& sum = times_[names].at(side);
    sum.path_ns += scale * time.path_ns;
    sum.own_ns += scale * time.own_ns;
    sum.paused_ns += scale * time.paused_ns;
  };
  for (Routines::Id id = 1; id < times.of_routines.size(); ++id) {
    if (chosen == nullptr || chosen->holds(id))
      add_one(routines.names_down_to(id), times.of_routines[id]);
  }
  if (chosen != nullptr) return;
  for (const PathShare& rest : times.rest.all())
    add_one({rest_name(rest.kind, node_word)}, RoutineTime::of_rest(rest));
}

Json RoutineChanges::rows(std::uint64_t limit) const {
  constexpr double kNearlyAll = 0.8;
  using Entry = decltype(times_)::value_type;
  const auto change_in = [](const Entry& entry, double RoutineTime::*part) {
    return entry.second[1].*part - entry.second[0].*part;
  };
  const auto change = [&](const Entry* entry) { return change_in(*entry, &RoutineTime::path_ns); };
  std::set<const Entry*> explained;
  for (const Entry& entry : times_) {
    const auto caller = times_.find({entry.first.begin(), entry.first.end() - 1});
    if (caller != times_.end() &&
        change(&entry) * change(&*caller) >= kNearlyAll * change(&*caller) * change(&*caller))
      explained.insert(&*caller);
  }
  std::vector<const Entry*> listed;
  for (const Entry& entry : times_) {
    if (!explained.contains(&entry)) listed.push_back(&entry);
  }
  std::ranges::stable_sort(listed, std::greater(),
                           [&](const Entry* one) { return std::abs(change(one)); });
  listed.resize(std::min(listed.size(), limit));
  std::ranges::stable_sort(listed, std::greater(), change);
  Json rows = Json::array();
  for (const Entry* entry : listed) {
    const auto& [names, times] = *entry;
    const Nanos before_ns = std::llround(times[0].path_ns);
    const Nanos after_ns = std::llround(times[1].path_ns);
    rows.push_back(
        {{"routine", names.back()},
         {"callers", std::vector(names.begin(), names.end() - 1)},
         {"before_ns", before_ns},
         {"after_ns", after_ns},
         {"change_ns", after_ns - before_ns},
         {"own_change_ns", std::llround(change_in(*entry, &RoutineTime::own_ns))},
         {"paused_change_ns", std::llround(change_in(*entry, &RoutineTime::paused_ns))}});
  }
  return rows;
}

Nanos RoutineChanges::total_ns(std::size_t side) const {
  double sum_ns = 0;
  for (const auto& [names, times] : times_) sum_ns += times.at(side).own_ns;
  return std::llround(sum_ns);
}

std::string routine_changes_text(const Json& rows) {
  Table table({"routine", "called by", ">before", ">after", ">change", ">its own", ">pauses"});
  for (const Json& row : rows) {
    table.row(
        {text_of(row["routine"]), row["callers"].empty() ? "-" : text_of(row["callers"].back()),
         time_text(row["before_ns"]), time_text(row["after_ns"]), change_text(row["change_ns"]),
         change_text(row["own_change_ns"]), change_text(row["paused_change_ns"])});
  }
  return table.str("  ");
}

}  // namespace lastin::query
