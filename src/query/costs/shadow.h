// Estimates how much of a node's excess would still be lost if it alone were mended, because
// another node is close behind it. No record has a path's slack, but the totals show what each
// rival had to do while the node was on the path.
#pragma once

#include <optional>
#include <vector>

namespace lastin::query {

// One node's runs of one op in one slice of time.
struct OpLoad {
  double runs = 0;
  double path_runs = 0;
  double charged_ns = 0;  // Their excess on the path.
  double hidden_ns = 0;   // Their usual excess off the path.
  double delays_ns = 0;   // Further excess there, which the slices around this one lack.
  // What a run took beyond what is common, if the node is not clearly slow. It may be negative,
  double offset_ns = 0;
  double uncharged_ns =
      0;  // as may this: what its runs on the path took beyond that and the charge.
  std::optional<double> around_ns;  // The most excess of a mean run in the slices around this one.
  // A run with the wait that follows it, where that is known.
  std::optional<double> with_wait_ns;
};

// One node in that slice.
struct NodeLoad {
  std::size_t node = 0;
  std::vector<OpLoad> ops;  // As `SliceLoads::ops`.
  double other_ns = 0;      // Its work in ops that are not listed.
  bool is_member = true;    // The barrier does not wait for all the work of one that is not.
  // Of its charges: the part that the median node has too, so that no mending removes it,
  double shared_ns = 0;
  // the part by which records show it to have led all others,
  double led_ns = 0;
  double tied_ns = 0;  // and the part for which they show that another came as late.
};

struct SliceLoads {
  struct Op {
    double common_ns = 0;  // Of one run.
    double path_runs = 0;  // Of all nodes.
  };

  std::vector<Op> ops;
  double generations = 0;
  std::vector<NodeLoad> charged;
  std::vector<NodeLoad> rivals;  // These may be charged too.
};

// As `slice.charged`. Each is at most what the node is charged.
std::vector<double> shadows_ns(const SliceLoads& slice);

}  // namespace lastin::query
