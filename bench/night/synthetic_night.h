// Made-up records in the likeness of a long run of a coupled model, for timing and testing the
// reading side. No program is run, so they say nothing about the profiler's accuracy.
//
// A step takes 25 ms. The last node of the first half is always slow, in advect. One step in twenty
// holds a delay of 2 to 15 ms, mostly in an op but also in a message or a relay.
#pragma once

#include <random>
#include <vector>

#include "record/sink.h"

namespace lastin::bench {

struct NightShape {
  std::uint32_t nodes = 4096;
  std::uint64_t seed = 1;
  double delayed_share = 0.05;
  bool even = false;       // Delays fall on all nodes alike, and not mostly on a few.
  Nanos slower_ns = 0;     // Added to every run of the op `correct`.
  bool odd_names = false;  // Markup, formulas, terminal escapes, non-Latin and broken text.
  bool rough = false;      // Generation 100 has a chain of 2,000 links, and 101 a folded one.
};

class SyntheticNight {
 public:
  explicit SyntheticNight(const NightShape& shape);

  // Hosts of 32 nodes. The id is left to the caller.
  [[nodiscard]] RunInfo run_info(const std::string& name) const;
  [[nodiscard]] BarrierInfo barrier_info() const;
  // From generation 0 on. The same shape gives the same records.
  Record next();

 private:
  struct Op {
    Label label;
    Nanos typical_ns;
    DelayedBy delayed_by;
  };

  Nanos between(Nanos least, Nanos most);
  bool chance(double share);
  NodeId any_node() { return static_cast<NodeId>(between(0, shape_.nodes - 1)); }
  NodeId delayed_node();
  Chain chain_back_to(NodeId origin, std::size_t links);
  void delay(Record& record, CauseKind kind, std::size_t link, Nanos excess_ns);
  void add_arrivals(Record& record);

  NightShape shape_;
  std::mt19937_64 random_;
  std::vector<Op> ops_;  // From the arrival backwards.
  Label barrier_{"step"};
  Generation generation_{};
  Nanos now_ns_ = 0;
  Nanos drift_ns_ = 0;
  Nanos usual_ns_ = 0;
};

}  // namespace lastin::bench
