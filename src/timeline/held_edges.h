// The edges of regions that a thread crosses in a run of failed polls. An entry would end that run,
// so they are held until it ends, and the turns of its loop are left out. A timer around a poll
// then does not make work of a wait.
//
// This header needs no C++ runtime, since it is compiled into probes.
#pragma once

#include <span>
#include <utility>

#include "timeline/format.h"

namespace lastin::timeline {

class HeldEdges {
 public:
  struct Edge {
    OpIndex op = 0;  // That ends there.
    bool begins_region = false;
    bool polled = false;  // In that op.
    std::uint64_t ticks = 0;
    std::uint64_t length_ticks = 0;  // Since the edge before.
  };

  [[nodiscard]] bool empty() const { return used_ == 0; }
  [[nodiscard]] bool full() const { return used_ == edges_.size(); }
  [[nodiscard]] const Edge& latest() const { return edges_[used_ - 1]; }
  void polled() { polled_ = true; }

  // A turn of the loop is left out where the same op ends again, if that is one of its longer ones.
  // So the turns' time goes to that op, should the loop prove to be no wait.
  void add(OpIndex op, bool begins_region, std::uint64_t ticks) {
    const Edge edge{op, begins_region, std::exchange(polled_, false) || empty(), ticks,
                    empty() ? 0 : ticks - latest().ticks};
    bool has_poll = edge.polled;
    for (std::size_t i = used_; i-- > 0;) {
      if (edges_[i].op == op && has_poll) {
        used_ = i;
        break;
      }
      if (edges_[i].length_ticks > 2 * edge.length_ticks) break;
      has_poll = has_poll || edges_[i].polled;
    }
    edges_[used_++] = edge;
  }

  // Valid until the next add().
  std::span<const Edge> take() { return std::span(edges_).first(std::exchange(used_, 0)); }

 private:
  std::size_t used_ = 0;
  bool polled_ = false;  // Since the latest edge.
  std::array<Edge, 64> edges_{};
};

}  // namespace lastin::timeline
