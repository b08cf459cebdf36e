#include "steps/step_cutter.h"

#include <fmt/format.h>

#include "record/batch_builder.h"

namespace lastin {

std::unique_ptr<StepCutter> StepCutter::of(const SavedRun& run, const StepRule& rule,
                                           const Memo& memo) {
  const auto cutter = [&](Rest rest, const Memo& its_memo) {
    if (rule.timed_rank) return call_cutter(run, rule, rest);
    return rule.marks.empty() ? loop_cutter(run, rule, its_memo, rest)
                              : mark_cutter(run, rule, rest);
  };
  std::unique_ptr<StepCutter> final = rule.provisional ? nullptr : cutter(Rest::unknown, memo);
  // Only a named call's steps are not promised to stay, so the others wait for a file that is due.
  const bool goes_on = run.broke_off && (rule.named || !run.awaits_recover);
  if (final != nullptr && !(goes_on && final->withholds())) return final;
  return broken_off_cutter(std::move(final), cutter(Rest::nothing, {memo.get}));
}

Generation StepCutter::complete_end(
    const std::function<Generation(StepRange, Generation)>& end_of) const {
  const StepRange all = bounds();
  Generation end = all.end;
  while (end > all.first) {
    const StepRange block = block_of(Generation{raw(end) - 1});
    end = end_of(block, end);
    if (end > block.first) break;
  }
  return end;
}

std::uint64_t steps_to_learn_from(std::uint64_t step_effort) {
  constexpr std::uint64_t kLearningEffort = 300'000;
  return std::clamp<std::uint64_t>(kLearningEffort / std::max<std::uint64_t>(step_effort, 1), 8,
                                   UsualStep::kSamples);
}

void CutParts::add_saved(RecordColumns steps) {
  drop_until(steps.first, kAmongDropped);
  const Generation end = std::min(end_, steps.first + steps.size());
  while (next_ < end) {
    BatchBuilder batch;
    const Generation first = next_;
    next_ = steps.first + batch.add(steps, first - steps.first, end - steps.first);
    parts_.push_back({{first, next_}, batch.columns()});
  }
}

StepBuilder::Output CutParts::output() {
  return {[this](RecordColumns steps) { add_saved(std::move(steps)); },
          [this](Generation step, const std::string& reason) {
            drop_until(step, kAmongDropped);
            drop_until(step + 1, reason);
          },
          next_};
}

void CutParts::drop_until(Generation end, std::string_view reason) {
  end = std::min(end, end_);
  if (next_ >= end) return;
  parts_.push_back({{next_, end}, {}, std::string(reason)});
  next_ = end;
}

std::string uncounted_text(std::string_view barrier, Generation first, Generation end) {
  return fmt::format(
      "generations {} to {} of {} were dropped, so the steps among them cannot be counted, and the "
      "numbers of later ones are not known; --first-generation {} counts anew from there, and "
      "--first-step N numbers the first",
      raw(first), raw(end) - 1, barrier, raw(end));
}

}  // namespace lastin
