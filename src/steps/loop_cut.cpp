#include "steps/loop_cut.h"

#include <utility>

#include "steps/step_builder.h"

namespace lastin {

LoopCalls::LoopCalls(const SavedRun& run, const StepRule& rule)
    : run_(run), rule_(rule), whole_path_(run.calls.contains(hash_name(rule.loop.once.name()))) {
  for (const auto& [hash, call] : run.calls) {
    if (role_of(call.path).once) once_.insert(hash);
  }
}

LoopCalls::Role LoopCalls::role_of(std::string_view path) const {
  const std::string_view once = rule_.loop.once.name();
  if (rule_.named) {
    const bool fits = whole_path_ ? path == once : path.find(once) != std::string_view::npos;
    return {fits, fits};
  }
  path = inner_path(path);
  return {path == inner_path(once), path == inner_path(rule_.loop.begins.name())};
}

std::optional<std::uint64_t> LoopCalls::turns_in(const CallCounts& counts) const {
  std::uint64_t turns = 0;
  for (const auto& [call, runs] : counts.runs) {
    if (!run_.calls.contains(call)) return std::nullopt;
    turns += once_.contains(call) ? runs : 0;
  }
  return turns;
}

std::optional<Generation> LoopCut::take(LoopCalls::Role role, Nanos end_ns, const Record* walked) {
  const MainLoop& loop = rule_->loop;
  // A late rank may be charged the physics too, so that tells only before a solve's usual end.
  const bool delayed = walked != nullptr && calls_in_step_ < loop.usual_calls &&
                       walked->duration_ns - faults_of(*walked) < loop.least_gap_ns / 4;
  const bool in_solve = calls_in_step_ > 0 && loop.least_calls > 0 &&
                        (!role.once || calls_in_step_ < loop.least_calls ||
                         end_ns - once_ns_ < loop.least_gap_ns || delayed);
  // A step that skips its first call, as one with no iteration does, begins at `once`.
  std::optional<Generation> step;
  if (armed_ && !in_solve && (role.begins || (role.once && !loop.repeats)))
    step = std::exchange(next_, next_ + 1);
  if (role.once) {
    ++turns_;
    calls_in_step_ = step ? 1 : calls_in_step_ + 1;
    once_ns_ = end_ns;
  }
  armed_ = role.once || (armed_ && !step);
  if (loop.at_top) std::swap(due_, step);
  return step;
}

void LoopCut::resume(std::uint64_t steps) {
  due_.reset();
  turns_ = steps;
  next_ = rule_->first + steps;
  if (!goes_by_count()) return;
  // The step of the next `once` may have begun already, unless that call begins it.
  armed_ = rule_->loop.begins == rule_->loop.once;
  if (!armed_) ++next_;
}

}  // namespace lastin
