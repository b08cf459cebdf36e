// A thread's runs of region edges between two calls of MPI. The edges are entries like the calls,
// and can fill the ring in milliseconds, so what shows a hang among them is kept here.
//
// This header needs no C++ runtime, since it is compiled into probes.
#pragma once

#include "timeline/ring.h"

namespace lastin::timeline {

// Empty if all zeros.
class alignas(64) EdgeRuns {
 public:
  struct Span {
    std::uint64_t ticks;
    std::uint64_t op;  // That ends at the call before the edges.
  };

  // For the lane's thread, before it writes the first edge after a call that it left at those
  // ticks. The run before that call lasted until `last_edge_ticks`.
  void begin(Span call, std::uint64_t last_edge_ticks, std::uint64_t ticks_per_ms) {
    if (const Span before = latest(); last_edge_ticks > before.ticks + kLongMs * ticks_per_ms)
      long_runs_.push({last_edge_ticks - before.ticks, before.op});
    called_ticks_.store(call.ticks, std::memory_order_release);
    called_op_.store(call.op, std::memory_order_release);
  }
  // Before it writes any edge: the head of the entries after that.
  void will_end_at(std::uint64_t head) { end_.store(head, std::memory_order_release); }

  // The latest edge for which it has written no entry yet, and the op that ends there. Or zeros.
  void hold(Span edge) {
    held_ticks_.store(edge.ticks, std::memory_order_release);
    held_op_.store(edge.op, std::memory_order_release);
  }

  [[nodiscard]] Span held() const {
    const std::uint64_t op = held_op_.load(std::memory_order_acquire);
    return {held_ticks_.load(std::memory_order_acquire), op};
  }
  [[nodiscard]] std::uint64_t end() const { return end_.load(std::memory_order_acquire); }
  // When the latest run began.
  [[nodiscard]] Span latest() const {
    return {called_ticks_.load(std::memory_order_acquire),
            called_op_.load(std::memory_order_acquire)};
  }
  // Gives `take` the lengths of the latest long ones before it.
  void each_long_run(auto take) const {
    for (std::uint64_t slot = 0; slot < std::min(long_runs_.head(), long_runs_.kSize); ++slot)
      take(long_runs_.at(slot));
  }

 private:
  static constexpr std::uint64_t kLongMs = 200;

  std::atomic<std::uint64_t> end_;
  std::atomic<std::uint64_t> called_ticks_;
  std::atomic<std::uint64_t> called_op_;
  std::atomic<std::uint64_t> held_ticks_;
  std::atomic<std::uint64_t> held_op_;
  Ring<Span, 5> long_runs_;
};

}  // namespace lastin::timeline
