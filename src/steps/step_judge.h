// Finds why a step took longer than the usual step.
//
// A generation is compared with others at its place in the program, so its causes say nothing of an
// op that seldom runs, or that ran more often than usual. For a step, those are causes too. And
// what is unusual at its place may happen in every step, which makes it no step's cause.
#pragma once

#include "steps/usual_step.h"

namespace lastin {

class StepJudge {
 public:
  struct Facts {
    const UsualStep& usual;
    std::span<const StepPhase> phases;
    std::span<const StepLeg> legs;
    Nanos duration_ns = 0;
    NodeId on_path{};
    NodeSet members{};  // That take the steps. Empty for all.
  };
  struct Verdict {
    std::vector<CauseSum> causes;   // Worst first. They add up to no more than the step lost.
    const StepLeg* lead = nullptr;  // Has the worst. Links are into its longest generation's chain.
    bool unexamined = false;        // As in Record.
  };

  static Verdict judge(const Facts& step);

  // Takes note of a generation that ends at a call which most steps do not make.
  static void add_seldom(StepLeg& leg, Nanos duration_ns, NodeId last, Nanos margin_ns, Nanos op_ns,
                         const Record* walked);
  // By enough to look for more causes than its generations have.
  static bool grew(Nanos duration_ns, Nanos usual_ns) {
    return duration_ns - usual_ns > std::max(usual_ns / 10, kLeastStepExcessNs);
  }

 private:
  struct Held;
  struct Grown;

  static void add_new_causes(Grown& grown, const Facts& step);
  static void charge_long_ops(Grown& grown, Held& held, const Facts& step);
  static void charge_extra_turns(Grown& grown, Held& held, const Facts& step);
  static void charge_extra_runs(Grown& grown, const Facts& step);
  static void charge_new_phase(Grown& grown, const Facts& step);
};

}  // namespace lastin
