// What a node's logic is handed: settings, a clock, a network and a place for records.
// Real processes and the simulator each implement this once.
#pragma once

#include <memory>

#include "arrival/layout.h"
#include "net/mesh.h"
#include "record/sink.h"

namespace lastin {

struct NodeConfig {
  NodeId self{};
  std::shared_ptr<const Layout> layout;
  std::uint32_t incarnation = 1;  // Random and not zero: tells a new process from the old one.
  // Its nodes only watch a program, and come back after any outage. They share one incarnation, and
  // all take a new one when any of them starts afresh.
  bool recovers = false;
  bool profile = true;
  bool traces_ops = true;  // An agent has the ranks' timelines instead.
  std::uint32_t workers = 1;
  // Its host has so many nodes to a core that each wake-up lengthens every node's step.
  bool crowded = false;
  Nanos tie_ns = 100;
  Nanos node_timeout_ns = 120 * kSecond;
  Nanos stamp_period_ns = 100 * kMilli;
  std::size_t buffer_records = kDefaultBufferRecords;
  ClockId clock = ClockId::own;
  std::size_t ring_ops = 8'192;        // A power of two.
  std::size_t kept_triggers = 16'384;  // For each barrier.
};

class Host : public Wire {
 public:
  // For the beginning of an op, on which no bound rests: it may be tens of nanoseconds off now().
  virtual LocalTime rough_now() { return now(); }
  // Called only when profiling, and only on node 0 and on barriers' roots.
  virtual RecordSink& sink() = 0;
  // Since the run's launch, by the time of day.
  virtual Nanos since_launch_ns() { return 0; }
  // One line for the user.
  virtual void warn(std::string_view /*line*/) {}
  // The sink has had its last record. True once the process could be killed without losing one.
  virtual bool try_to_finish() { return true; }
  // After that: some of the barriers of which the store may never have heard, encoded. Without
  // them, a run whose other barriers are whole would read as ended.
  virtual std::string unannounced_logs() { return {}; }
  // Takes those of several nodes, end to end. True if this node has told the store of them.
  virtual bool announce_logs(std::string_view /*logs*/) { return false; }
};

}  // namespace lastin
