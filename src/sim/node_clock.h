// One simulated node's raw and wall clocks, as pure functions of the true time.
#pragma once

#include "clock/wall.h"
#include "sim/conditions.h"
#include "sim/random.h"

namespace lastin::sim {

// The raw clock's rate sweeps up and down between two drawn values, as fast as it may wander.
class NodeClock {
 public:
  NodeClock(const ClockConditions& conditions, Random random);

  [[nodiscard]] LocalTime local(SimTime time) const;
  [[nodiscard]] ClockReading read(SimTime time) const;
  // The first moment at which the raw clock shows `target` or later.
  [[nodiscard]] SimTime when(LocalTime target) const;

 private:
  [[nodiscard]] double wandered_ns(SimTime time) const;

  Nanos offset_ns_;
  double mean_rate_;
  double swing_ = 0;     // The rate stays within this of its mean,
  double cycle_ns_ = 0;  // and takes this long to go there and back.
  double phase_ = 0;
  double wall_slew_;
  Nanos wall_step_ns_;
  Nanos wall_step_every_ns_;
  Nanos wall_phase_ns_;
  Random wall_random_;
};

}  // namespace lastin::sim
