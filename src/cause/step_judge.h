// Finds why a step took longer than the usual step.
//
// A generation is compared with others at its place in the program, so its causes say nothing of an
// op that seldom runs, or that ran more often than usual. For a step, those are causes too.
#pragma once

#include <map>

#include "cause/usual_step.h"

namespace lastin {

class StepJudge {
 public:
  struct Grown {
    const StepPhase* phase = nullptr;
    UsualStep::Part usual;
    Label op;  // That leads to its call.
    // The part of its excess that other phases made up for, as when a new call splits one.
    Nanos moved_ns = 0;
    [[nodiscard]] Nanos excess_ns() const { return phase->duration_ns - usual.duration_ns; }
  };

  // Takes each cause that a walk found, since only a walk can ask what the other ranks did.
  void learn(const Cause& cause);
  // The phase's causes, with those that its generations lack. One that is new, and lies on the
  // chain of the phase's longest generation, has its `link` there.
  std::vector<CauseSum> causes_of(const Grown& grown, NodeId on_path);

 private:
  Nanos charge_long_ops(const Grown& grown, Nanos left_ns, std::vector<CauseSum>& causes);

  std::map<std::string, NodeId, std::less<>> lone_;  // Ops that one rank runs while others wait.
};

}  // namespace lastin
