// Runs one node's share of a workload on the public API, in real or in virtual time.
#pragma once

#include <list>
#include <mutex>
#include <vector>

#include "lastin/lastin.hpp"
#include "replay/workload.h"

namespace lastin {

// One run of one op. Times are on the true clock, since the common start.
struct OpRun {
  std::uint32_t op = 0;  // An index into the workload's ops.
  std::uint64_t step = 0;
  Nanos begin_ns = 0;
  Nanos end_ns = 0;     // Never before begin_ns.
  bool placed = false;  // The end comes from `end_us`, and should be hit closely.
};

// One node's true time. It is called from inside ops' bodies, so by several workers at once.
class Stage {
 public:
  virtual ~Stage() = default;

  struct LastSpin {
    Nanos until_ns = 0;
    Nanos* ended_ns = nullptr;  // Where to note the true end, if anywhere.
  };

  // Since the common start.
  virtual Nanos now_ns() = 0;
  // The last two things that a body does, which make the op last until `run.end_ns`. A real stage
  // returns then. A simulated one returns at once, and ends the op then.
  virtual LastSpin work(const OpRun& run) = 0;
  // A tail call, since each cold frame that it returned through would end the op later than noted.
  virtual void spin(LastSpin /*spin*/) {}
  // If not null, the op's next body is to own it. It notes when the runtime lets go of that.
  virtual std::shared_ptr<void> return_witness(const WorkloadOp& /*op*/) { return nullptr; }
};

// Never blocks. The runtime must have `workload.workers` workers. All three arguments must
// outlive the driver, and the driver must live until the runtime has stopped.
class Driver {
 public:
  // Makes the ops and barriers that this node uses.
  Driver(const Workload& workload, Runtime& runtime, Stage& stage);

  // Calls Runtime::start() and creates step 0, from which the rest follows. Returns the event of
  // the common start. Call Runtime::finish() next.
  Event start();
  // Once the runtime has stopped: throws std::logic_error unless every run of every op began.
  void check_complete() const;

 private:
  static constexpr std::uint32_t kNoNode = ~0U;

  // An entry of `after`, as it applies to this node.
  struct Input {
    const WorkloadWait* wait;
    std::uint32_t from;       // The node of the awaited op, or kNoNode for a barrier,
    std::uint32_t lane;       // and its lane, if that is this node.
    std::uint64_t next_post;  // The first step whose message has not been asked for.
    std::list<Event> posted;
  };
  // The other nodes that one entry of `after` makes wait for an op here.
  struct Output {
    std::uint32_t first;
    std::uint32_t last;
    std::uint32_t stride;
    std::uint64_t tag;
    std::uint64_t lag;
    std::uint64_t every;
  };
  // An op on this node. It has at most two unfinished runs: one begun, and the next.
  struct Lane {
    std::uint32_t op;
    Op handle;
    OpTimes times;
    std::vector<Input> inputs;
    std::vector<Output> outputs;
    std::vector<std::uint32_t> dependants;  // Lanes that wait for this one.
    std::uint64_t next_step = 0;            // Of the first run not yet created.
    bool wanted = false;                    // The latest run has begun.
    Event latest;
    Event previous;
  };

  void connect(Lane& lane, const std::vector<std::uint32_t>& lane_of);
  void use_barrier(std::uint32_t barrier);
  void want_next_run(std::uint32_t index);
  void create_runs();
  [[nodiscard]] bool can_create(const Lane& lane) const;
  void create(std::uint32_t index);
  Stage::LastSpin run(std::uint32_t index);
  void announce(const Lane& lane, std::uint64_t step);

  const Workload& workload_;
  Runtime& runtime_;
  Stage& stage_;
  std::uint32_t self_;
  std::vector<std::optional<Barrier>> barriers_;
  std::mutex mutex_;  // Guards what follows.
  std::vector<Lane> lanes_;
  std::vector<std::uint32_t> candidates_;  // Lanes whose next run may be ready to be created.
  std::vector<Event> preconditions_;
  Event start_;
};

}  // namespace lastin
