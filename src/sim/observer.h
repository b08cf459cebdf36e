// A view of what truly happens in a simulation, for tests and measurements. Nodes never see it.
#pragma once

#include <string_view>

#include "replay/driver.h"
#include "sim/conditions.h"

namespace lastin::sim {

// Calls about one node come in order of time. Calls about different nodes may be concurrent.
class Observer {
 public:
  virtual ~Observer() = default;

  // What this thread does between these two, it does for `node`.
  virtual void woke(NodeId /*node*/, SimTime /*now*/) {}
  virtual void slept() {}
  // As a workload's op begins. Its end is the true one, pauses included.
  virtual void op_ran(NodeId /*node*/, const OpRun& /*run*/) {}
  // `node` reads a datagram that its kernel took at `stamped`.
  virtual void received(NodeId /*node*/, NodeId /*from*/, std::string_view /*datagram*/,
                        SimTime /*stamped*/, SimTime /*now*/) {}
};

}  // namespace lastin::sim
