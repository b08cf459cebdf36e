// What a replay, real or simulated, reports at its end.
#pragma once

#include "replay/step_timer.h"
#include "store/writer/shipper.h"

namespace lastin {

struct ReplayOutcome {
  int status = 0;       // For the command to exit with.
  std::string failure;  // One line, or empty after a clean end.
  std::uint64_t steps = 0;
  StepTimes times;
  Delivery delivery;
};

}  // namespace lastin
