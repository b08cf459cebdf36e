// Estimates how much of a node's excess would still be lost if it alone were mended, because
// another node is close behind it. No record has a path's slack, but the totals show whose excess
// was hidden, and who has more to do anyway.
#pragma once

#include <span>
#include <vector>

namespace lastin::query {

// One node in one slice of time.
struct NodeLoad {
  double base_ns = 0;     // Its work, if it were as quick as its peers.
  double excess_ns = 0;   // What it needed beyond that,
  double charged_ns = 0;  // and the part of it that was on the path.
  // Of the op for which it is charged most: how much, all its runs, and those on the path.
  double most_charged_ns = 0;
  double runs = 0;
  double path_runs = 0;
  bool is_member = true;  // The barrier does not wait for all the work of one that is not.
};

// By node, as `loads` is. Each is at most the node's `charged_ns`.
std::vector<double> shadows_ns(std::span<const NodeLoad> loads);

}  // namespace lastin::query
