// How agents come back. All of a job's agents belong to one epoch. When one dies, its keeper starts
// a successor in a new epoch, and every other agent that hears of that ends too, to be started
// again in it. So no message, walk or half-reduced row outlives an epoch: only the ranks' timelines
// and the redo logs do. Nothing here does I/O, so the simulator's keepers use it too.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "base/redo_log.h"
#include "clock/time.h"
#include "record/sink.h"

namespace lastin::agent {

// What a user knows an agent as.
std::string agent_name(NodeId agent);

// It travels as the incarnation in each datagram, and says why it began.
class Epoch {
 public:
  // After an overload, all agents drop what they have yet to read.
  enum class Cause : std::uint8_t { death, lost_contact, overload };

  Epoch() = default;
  explicit Epoch(std::uint32_t incarnation) : incarnation_(incarnation) {}

  [[nodiscard]] std::uint32_t incarnation() const { return incarnation_; }
  [[nodiscard]] Epoch next(Cause cause, NodeId agent) const;
  [[nodiscard]] Cause cause() const;
  // Numbers wrap round, as TCP's do.
  [[nodiscard]] bool is_after(Epoch other) const {
    return static_cast<std::int32_t>(incarnation_ - other.incarnation_) > 0;
  }
  // For the generations that its beginning cost.
  [[nodiscard]] std::string reason() const;

 private:
  std::uint32_t incarnation_ = 1;
};

// A damaged timeline would kill each successor, so those that keep dying are given less to do.
enum class Duty : std::uint8_t {
  record,
  count,    // It stops the run's recording, and marks each generation as dropped.
  announce  // It stops it too, and reads nothing.
};

// What a keeper hands to each of its agents.
struct Inheritance {
  Epoch epoch;
  Duty duty = Duty::record;
  bool is_successor = false;
  // These outlive the agent.
  RedoLog* communicators = nullptr;
  RedoLog* barriers = nullptr;
  RedoLog* names = nullptr;
  RedoLog* marks = nullptr;
  RedoLog* clock = nullptr;
  RedoLog* totals = nullptr;
  RedoLog* naming_order = nullptr;
  RedoLog* timed_calls = nullptr;
  RedoLog* ends = nullptr;
  std::map<BarrierId, LogEnd> log_ends;  // As its predecessors' writers left them.
};

// A keeper's decisions.
class RestartPolicy {
 public:
  explicit RestartPolicy(NodeId self) : self_(self) {}

  // The agent has ended by itself, to be started again in that epoch.
  void on_rejoin(Epoch epoch);
  // False if it is to have no successor.
  bool on_death(LocalTime now);
  // In its place, for one that was killed from outside while ranks work. That says nothing of their
  // timelines, so it always has a successor. Gives when that may start.
  LocalTime on_kill(LocalTime now);
  // The same, if the kernel killed it for lack of memory. Each start presses on the ranks' memory
  // too, so while that recurs each successor waits twice as long, and skips what is unread.
  LocalTime on_lack_of_memory(LocalTime now);
  // Ranks may need the successor sooner. What is left of its wait must not add to later ones.
  void on_pause_ended(LocalTime now);
  // For the next agent, without the logs.
  [[nodiscard]] const Inheritance& next() const { return next_; }
  // For whoever takes a keeper's place, since no two of a host's agents may have one epoch.
  void save(RedoLog& log) const;
  void restore(const RedoLog& log);

 private:
  NodeId self_;
  Inheritance next_;
  std::optional<LocalTime> forgiven_at_;  // All deaths so far are, by then.
  std::optional<LocalTime> short_of_memory_until_;
  Nanos memory_pause_ns_ = 0;
};

}  // namespace lastin::agent
