// What an agent asks of its machine. A real process and the simulator each implement this once.
#pragma once

#include "clock/time.h"
#include "record/host_settings.h"
#include "timeline/segment_reader.h"
#include "timeline/turn_log.h"

namespace lastin::agent {

class HostView {
 public:
  struct Reading {
    std::uint64_t ticks = 0;  // The probes' clock,
    LocalTime time;           // and the node's at the same moment.
  };

  virtual ~HostView() = default;

  virtual Reading read_clocks() = 0;
  // The turns of the job's agents and collectors on this machine that overlap an interval.
  virtual std::vector<Turn> own_turns(std::uint64_t /*from_ticks*/, std::uint64_t /*to_ticks*/) {
    return {};
  }
  // Their CPU time so far that is in no turn.
  virtual Nanos own_cpu_ns() = 0;
  // By a signal or a debugger.
  virtual bool is_stopped(NodeId /*rank*/) { return false; }
  // By a signal alone. A tracer also stops a rank that runs on, at each of its system calls.
  virtual bool is_suspended(NodeId /*rank*/) { return false; }
  // Which ends the ranks in no order that says anything of them.
  virtual bool lost_launcher() { return false; }
  // It takes a few milliseconds.
  virtual HostSettings settings() { return {}; }
  // Never empty. Innermost first: there are several if the call was inlined.
  virtual const std::vector<timeline::SourcePlace>& places(const timeline::ReturnAddress&) = 0;
  // Innermost first, as far as they can be found. The sample may be overwritten meanwhile.
  virtual std::vector<timeline::ReturnAddress> unwind(NodeId /*rank*/, const timeline::Sample&) {
    return {};
  }
};

}  // namespace lastin::agent
