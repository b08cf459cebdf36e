#include "query/routines/step_routine.h"

#include <fmt/format.h>

#include <set>

#include "query/read/words.h"
#include "query/routines/routine_times.h"

namespace lastin::query {

Json StepRoutines::leading(const Source& source, const Record& step) {
  struct Sum {
    Nanos excess_ns = 0;
    std::set<std::uint64_t> ops;
  };
  if (!step.step || !step.cause || source.reader == nullptr || !is_slow(step)) return {};
  Sum all;
  const auto add = [](Sum& sum, const Cause& cause) {
    sum.excess_ns = add_times(sum.excess_ns, cause.excess_ns());
    sum.ops.insert(cause.op.hash());
  };
  step.each_cause([&](const Cause& cause) {
    if (cause.kind == CauseKind::op) add(all, cause);
  });
  const Nanos first_ns = step.cause->excess_ns();
  const Nanos least_ns = std::max(add_times(first_ns, first_ns / 4), all.excess_ns / 2);
  if (all.ops.size() < 2 || all.excess_ns < least_ns) return {};
  if (!routines_) {
    std::string doubt;
    Routines read = read_routines(source, doubt);
    if (!doubt.empty()) return {};
    routines_ = std::move(read);
  }
  std::map<Routines::Id, Sum, std::greater<>> sums;  // Each comes before its callers.
  step.each_cause([&](const Cause& cause) {
    if (cause.kind != CauseKind::op) return;
    std::map<Routines::Id, double> shares;
    for (const auto& [routine, share] :
         routines_->parts_of(cause.op, step.triggered_ns - step.duration_ns, step.triggered_ns)) {
      for (Routines::Id one = routine; one != Routines::kTop; one = routines_->all()[one].caller)
        shares[one] += share;
    }
    for (const auto& [routine, share] : shares) {
      if (share > 0.5) add(sums[routine], cause);
    }
  });
  for (const auto& [routine, sum] : sums) {
    if (sum.ops.size() < 2 || sum.excess_ns < least_ns) continue;
    if (!routines_->knows_callers() || routines_->share_of_work(routine) > 0.5) break;
    return {{"routine", routines_->all()[routine].name},
            {"excess_ns", sum.excess_ns},
            {"ops", sum.ops.size()}};
  }
  return {};
}

std::string leading_routine_text(const Json& leading) {
  return fmt::format("{} ({}), {}", text_of(leading["routine"]), count_text(leading["ops"], "op"),
                     change_text(leading["excess_ns"]));
}

}  // namespace lastin::query
