// What dropped generations do to the numbers of steps that are counted, and not marked, in
// runs that lastin 0.2 recorded.
#pragma once

#include "query/read/source.h"

namespace lastin::query {

// The first recorded step before `end` in which the agent lost sight of the calls. If lastin found
// the loop, the numbers of later steps leave out those that it missed.
std::optional<Generation> first_miscount(const Source& steps, Generation end);

// Numbers the collectives that begin a reader's steps. Nobody can count those among dropped
// generations. But if each recorded step has had exactly one, the recorded steps carry the count
// over.
class StepCount {
 public:
  // `recorded` are the run's own steps, which are read only if the barrier has dropped generations.
  StepCount(const Progress& barrier, const std::optional<Source>& recorded, Generation first_step);

  // Both are called in the generations' order. Nothing if the step's number is not known.
  std::optional<Generation> begin_step(Generation generation);
  void add_dropped(Span generations);

  // The dropped generations at which the count stopped, unless it has been taken up again.
  [[nodiscard]] const std::optional<Span>& gap() const { return gap_; }
  // A step has begun after them, and none will ever have a number.
  [[nodiscard]] bool lost() const { return lost_; }

 private:
  struct RecordedStep {
    Span generations;
    Generation number{};
  };

  std::vector<RecordedStep> recorded_;
  Generation next_;
  std::optional<Span> gap_;
  bool lost_ = false;
  // A step's number less that of the recorded step in which it begins, modulo 2^64,
  std::uint64_t offset_ = 0;
  std::uint64_t agreeing_ = 0;  // and for how many that has held.
};

}  // namespace lastin::query
