// Counts the memory that each simulated node holds. A program that links this gets its operator
// new.
#pragma once

#include "sim/observer.h"

namespace lastin::sim {

class HeapByNode : public Observer {
 public:
  void woke(NodeId node, SimTime now) override;
  void slept() override;
  static std::int64_t bytes(NodeId node);
};

}  // namespace lastin::sim
