// Writes one rank's part of an execution to its segment, as the MPI probe would.
#pragma once

#include "mpi_sim/execution.h"
#include "sim/node_clock.h"
#include "timeline/lane_writer.h"
#include "timeline/segment_writer.h"

namespace lastin::mpi_sim {

inline constexpr std::uint64_t kTicksPerNs = 3;
inline std::uint64_t ticks_at(const sim::NodeClock& clock, SimTime time) {
  return static_cast<std::uint64_t>(clock.local(time).ns) * kTicksPerNs;
}

// The function that the op before a call, and the call itself, are named after.
std::string function_of(std::uint32_t site);

class ScriptedProbe {
 public:
  // `world` is what the rank takes to be all ranks.
  ScriptedProbe(const Execution& execution, std::uint32_t rank, const Part& world,
                const sim::NodeClock& clock, timeline::Segment& segment);
  ScriptedProbe(const ScriptedProbe&) = delete;
  ScriptedProbe& operator=(const ScriptedProbe&) = delete;

  // Writes all that happens up to `time`, and returns when there will be more.
  SimTime play_until(SimTime time);

 private:
  struct System {
    const ScriptedProbe* probe;

    [[nodiscard]] std::uint64_t ticks() const { return probe->ticks_; }
    [[nodiscard]] static std::uint64_t ticks_per_ms() { return kTicksPerNs * kMilli; }
    [[nodiscard]] std::int64_t cpu_ns() const {
      return static_cast<Nanos>(ticks() / kTicksPerNs) - probe->lost_ns_;
    }
    static std::int64_t queued_ns() { return 0; }
    [[nodiscard]] timeline::Switches switches() const { return probe->switches_; }
    static void wake_agent() {}
  };
  struct Communicator {
    std::uint64_t id = 0;
    timeline::GroupIndex group = 0;
    std::uint64_t generations = 0;
    std::uint32_t collectives = 0;
    bool live = false;
  };

  [[nodiscard]] SimTime next() const;
  timeline::OpIndex op();
  void lose_core(bool inside);
  void plan(const Statement& statement);
  void mark(bool after_work);
  void enter();
  void leave();
  void create(std::uint32_t index);
  void release(std::uint32_t index);

  const Execution& execution_;
  std::uint32_t rank_;
  const sim::NodeClock& clock_;
  timeline::Segment& segment_;
  std::uint64_t ticks_;
  Nanos lost_ns_ = 0;
  timeline::Switches switches_;
  timeline::SegmentWriter writer_;
  timeline::LaneWriter<System> lane_;
  std::vector<Communicator> communicators_;
  std::map<std::pair<timeline::SiteIndex, timeline::SiteIndex>, timeline::OpIndex> ops_;
  std::vector<timeline::Post> posts_;  // Of the latest call that had any.
  std::uint32_t children_ = 0;
  std::uint32_t call_ = 0;
  bool inside_ = false;
};

}  // namespace lastin::mpi_sim
