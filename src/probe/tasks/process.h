// A node as a real process: worker threads, UDP sockets and the machine's clocks.
#pragma once

#include <memory>

#include "clock/machine_clock.h"
#include "job/membership.h"
#include "probe/tasks/executor.h"
#include "store/writer/shipper.h"

namespace lastin {

class Process : public Executor {
 public:
  // What became of the records of the barriers rooted here. Valid after Runtime::finish(),
  // whether or not that threw.
  [[nodiscard]] virtual Delivery delivery() const = 0;
};

std::shared_ptr<Process> start_process(Membership membership, std::uint32_t workers,
                                       ClockSkew skew = {});

}  // namespace lastin
