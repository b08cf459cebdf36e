// Which barriers have a generation in every marked step, by their members' own order of calls.
#pragma once

#include <set>

#include "agent/step_marks.h"

namespace lastin::agent {

class SteadyBarriers {
 public:
  void add(const StepMarks& marks);
  // Its members marked `step` before they entered that generation.
  void add(BarrierId barrier, const NodeSet& members, Generation generation, Generation step);

  // The earliest generation before `end` that came after several recent steps had none. Each is
  // given once.
  std::optional<Generation> take_skip(BarrierId barrier, Generation end);
  // One that has had the steps which `barrier` skipped, and all others, on over half as many ranks.
  // With `however_small`, any will do if `barrier` has skipped most steps.
  [[nodiscard]] std::optional<BarrierId> steadier_than(BarrierId barrier,
                                                       bool however_small = false) const;
  // For a barrier whose members mark no steps, one that has had them all. A lone rank's will do
  // only in place of another such.
  [[nodiscard]] std::optional<BarrierId> of_markers(std::size_t members) const;

 private:
  struct Seen {
    NodeSet members;
    std::uint64_t steps = 0;
    std::uint64_t skipped = 0;
    std::uint64_t skipped_lately = 0;
    std::uint64_t steps_since_skip = 0;
    Generation first_step{};
    Generation last_step{};
    Generation last_skipped{};
    std::optional<Generation> skip;

    [[nodiscard]] bool steady() const;
  };

  std::set<Generation> latest_marks_;
  std::map<BarrierId, Seen> seen_;
};

}  // namespace lastin::agent
