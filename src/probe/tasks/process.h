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

// The program asks whether an event has triggered, and may never wait for it. From then on, the
// nodes of this process always have a thread that listens. No node's lock may be held.
void expect_polling();

std::shared_ptr<Process> start_process(Membership membership, std::uint32_t workers,
                                       ClockSkew skew = {});

}  // namespace lastin
