// A step begins with the generation that holds its first work. Mostly that ends at the loop's own
// call. But a collective that only some steps make, as for output, may come between the two. The
// generation at the loop's call then lacks its usual work, and the step has begun earlier.
//
// Output at the end of a step whose work goes on after the loop's call has the same times. So the
// calls' lines must show that the seldom one comes first.
//
// Only the last few steps decide this, so that every block of steps finds the same.
#pragma once

#include <deque>
#include <unordered_map>

#include "steps/loop_moves.h"

namespace lastin {

class EarlyBegin {
 public:
  // All must outlive it.
  EarlyBegin(const SavedRun& run, const StepRule& rule, const LoopCalls& calls);

  // Those that the next generations are of. They must last until the next call.
  void read_from(const LoopStretch& stretch, const SavedRows& rows);
  // Takes each generation in turn, with the cut after it and whether that has begun a step. Gives
  // the number of a step that begins with it, though the cut will only say so later.
  std::optional<Generation> take(const StepBuilder::Asked& asked, const LoopCut& cut, bool began);

 private:
  struct Made {
    std::int64_t turn = -1;  // The latest in which the call was made,
    int before = 0;          // and in how many just before that one.
  };
  struct Found {
    Generation generation{};
    Generation step{};
  };

  [[nodiscard]] bool is_seldom(const Made& made) const;
  [[nodiscard]] Nanos own_work_ns(const StepBuilder::Asked& asked) const;
  [[nodiscard]] std::optional<Nanos> least_work_ns() const;
  void look_ahead(const StepBuilder::Asked& from, LoopCut cut);

  const SavedRun& run_;
  const StepRule& rule_;
  const LoopCalls& calls_;
  bool has_all_ranks_ = false;
  const LoopStretch* stretch_ = nullptr;
  const SavedRows* rows_ = nullptr;

  std::int64_t turn_ = 0;
  std::vector<Made> made_;                                  // By site.
  std::unordered_map<std::uint64_t, std::size_t> site_of_;  // By the call's hash.
  bool after_seldom_ = false;
  // In the latest steps' generations at the loop's call, unless a seldom call came just before.
  std::deque<std::optional<Nanos>> work_ns_;
  std::optional<Found> found_;
};

}  // namespace lastin
