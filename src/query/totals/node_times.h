// How long each node worked and waited in a period, from the run's totals.
#pragma once

#include "query/totals/windows.h"

namespace lastin::query {

// Summed over a node's workers and own thread, but for `covered_ns`: how much of the period has
// totals.
struct NodeTimes {
  double work_ns = 0;
  double wait_ns = 0;
  double off_cpu_ns = 0;
  Nanos covered_ns = 0;

  void add(const NodeTimes& other, double share = 1);
};

// By node. A run of an op, or a wait, is booked in the window in which it ends. So what a window
// holds beyond its length is moved back to before it.
std::vector<NodeTimes> node_times(const RunTotals& totals, std::size_t nodes, Period period);

using EachWindow = std::function<void(const TakeWindow&)>;
// The same from all windows, and then at least those that end after the period begins, the latest
// first.
std::vector<NodeTimes> node_times(const EachWindow& all, const EachWindow& backwards,
                                  std::size_t nodes, Period period);

// Each node's windows as they were booked, the latest first, with the longest run or wait of each.
using TakeBooking =
    std::function<void(NodeId, Period window, const NodeTimes& all, const NodeTimes& longest)>;
void each_booking(const RunTotals& totals, std::size_t nodes, const TakeBooking& take);

}  // namespace lastin::query
