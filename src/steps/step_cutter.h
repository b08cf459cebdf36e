// Works out the records of a run's steps, a block of them at a time.
//
// A block begins afresh, and learns the usual step from a fixed number of steps before it. So a
// step's record is the same whenever it is asked for, and takes about as long at any place in the
// run. Any number of threads may cut blocks at once.
#pragma once

#include <memory>

#include "record/reason.h"
#include "steps/step_builder.h"
#include "steps/step_rule.h"

namespace lastin {

// Steps from `first` up to, but without, `end`.
struct StepRange {
  Generation first{};
  Generation end{};
};

// Consecutive steps that are saved, and fit one batch, or that are dropped for one reason.
struct CutPart {
  StepRange steps;
  RecordColumns saved;
  std::string dropped;
};

class StepCutter {
 public:
  // The run and the rule must outlive it.
  static std::unique_ptr<StepCutter> of(const SavedRun& run, const StepRule& rule,
                                        const Memo& memo = {});
  virtual ~StepCutter() = default;

  // The first step, and a bound on those that are complete. The last few before it may not be.
  [[nodiscard]] virtual StepRange bounds() const = 0;
  // About how many steps have happened, since marks may skip numbers.
  [[nodiscard]] virtual std::uint64_t count() const = 0;
  // For a step within bounds(). The last block grows with the run.
  [[nodiscard]] virtual StepRange block_of(Generation step) const = 0;
  // From the block's first step on, without a gap, and as far as they are complete.
  [[nodiscard]] virtual std::vector<CutPart> cut(StepRange block) const = 0;
  // Why there may be steps past bounds() that will never have a number, or empty.
  [[nodiscard]] virtual std::string doubt() const { return ""; }
  // From there on, steps may change. Each of them says so, and none may be kept.
  [[nodiscard]] virtual Generation final_end() const { return Generation{UINT64_MAX}; }
  // It leaves out steps that would be complete if nothing followed the saved records.
  [[nodiscard]] virtual bool withholds() const { return false; }
  // In a run that was cut short, the step that was under way, given the end of the complete ones.
  [[nodiscard]] virtual std::optional<Generation> unfinished(Generation end) const { return end; }

  // The end of the complete steps. `end_of(block, end)` gives that of a block's, up to `end`.
  [[nodiscard]] Generation complete_end(
      const std::function<Generation(StepRange, Generation)>& end_of) const;
};

std::unique_ptr<StepCutter> call_cutter(const SavedRun& run, const StepRule& rule, Rest rest);
std::unique_ptr<StepCutter> loop_cutter(const SavedRun& run, const StepRule& rule, const Memo& memo,
                                        Rest rest);
std::unique_ptr<StepCutter> mark_cutter(const SavedRun& run, const StepRule& rule, Rest rest);
// Takes a cutter for each kind of Rest. With no `final`, no step is.
std::unique_ptr<StepCutter> broken_off_cutter(std::unique_ptr<StepCutter> final,
                                              std::unique_ptr<StepCutter> all);

// How many steps before a block it learns from, if each takes that effort to read.
std::uint64_t steps_to_learn_from(std::uint64_t step_effort);

// Keeps what a StepBuilder makes of one block.
class CutParts {
 public:
  explicit CutParts(StepRange block) : next_(block.first), end_(block.end) {}

  // Those that come twice, or lie outside the block, are left out.
  void add_saved(RecordColumns steps);
  // All that are missing before `end`.
  void drop_until(Generation end, std::string_view reason);
  // Both, for steps whose numbers leave none out. It refers to this.
  StepBuilder::Output output();
  [[nodiscard]] Generation end() const { return next_; }
  std::vector<CutPart> take() { return std::move(parts_); }

 private:
  Generation next_;
  Generation end_;
  std::vector<CutPart> parts_;
};

// The doubt about a reader's steps after those dropped generations.
std::string uncounted_text(std::string_view barrier, Generation first, Generation end);

using drop_text::kAmongDropped;
using drop_text::kLostMarks;
using drop_text::kSkippedNumber;
using drop_text::kUnsavedGenerations;

}  // namespace lastin
