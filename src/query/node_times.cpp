#include "query/node_times.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <unordered_map>

#include "store/log/summary.h"

namespace lastin::query {
namespace {

// A window that holds more than this beyond its length began amid one long run or wait.
constexpr double kLongShare = 0.125;
constexpr double kLeastChange = 5e-4;
// Clocks' rates differ, and the first window can hold a run from before the start.
constexpr double kWorkersSlack = 0.05;

struct Booked {
  const OpTotals* row;
  std::uint64_t op;
};

// Calls take(node, its rows) for each node of the window.
void each_node(const TotalsWindow& window, std::size_t nodes, auto take) {
  std::unordered_map<std::uint32_t, std::vector<Booked>> by_node;
  for (const OpTotals& row : window.rows) {
    if (raw(row.node) < nodes) by_node[raw(row.node)].push_back({&row, window.ops[row.op].hash()});
  }
  for (const auto& [node, rows] : by_node) take(node, rows);
}

NodeTimes sum_of(std::span<const Booked> rows) {
  NodeTimes sum;
  for (const auto [row, op] : rows) {
    sum.add({static_cast<double>(row->work_ns), static_cast<double>(row->wait_ns),
             static_cast<double>(row->off_cpu_ns)});
  }
  return sum;
}

// One node's windows. All are surveyed, and then placed from the last to the first.
class Bookings {
 public:
  void survey(Period window, std::span<const Booked> rows, Period period) {
    for (const Booked& one : rows) as_booked_.add(sum_of({&one, 1}), window.share_in(period));
    as_booked_.add({.covered_ns = window.within(period).length_ns()});
    whole_.add(sum_of(rows));
    whole_.covered_ns = add_times(whole_.covered_ns, window.length_ns());
    for (const auto [row, op] : rows) {
      if (row->runs == 0) continue;
      const auto runs = static_cast<double>(row->runs);
      const Run mean{static_cast<double>(row->work_ns) / runs,
                     static_cast<double>(row->wait_ns) / runs};
      Run& least = least_.try_emplace(op, mean).first->second;
      least = {std::min(least.work_ns, mean.work_ns), std::min(least.wait_ns, mean.wait_ns)};
    }
  }

  void place(Period window, std::span<const Booked> rows, Period period) {
    NodeTimes rest = sum_of(rows);
    moved_.add({.covered_ns = window.within(period).length_ns()});
    const Nanos to_ns = std::min(window.to_ns, placed_from_ns_);
    const Nanos booked_ns = std::llround((rest.work_ns + rest.wait_ns) / workers());
    Nanos from_ns = placed_from_ns_ = std::min(window.from_ns, to_ns - booked_ns);
    const auto early_ns = static_cast<double>(window.from_ns - from_ns);
    if (workers() == 1 && early_ns > kLongShare * static_cast<double>(window.length_ns())) {
      const NodeTimes first = longest(rows);
      from_ns += std::llround(first.work_ns + first.wait_ns);
      moved_.add(first, Period{placed_from_ns_, from_ns}.share_in(period));
      rest.add(first, -1);
    }
    moved_.add(rest, Period{from_ns, to_ns}.share_in(period));
  }

  // The moves are estimates, so figures that they hardly change stay as they were booked.
  [[nodiscard]] NodeTimes times(Period period) const {
    const double change_ns = std::abs(moved_.work_ns - as_booked_.work_ns) +
                             std::abs(moved_.wait_ns - as_booked_.wait_ns);
    return change_ns > kLeastChange * static_cast<double>(period.length_ns()) ? moved_ : as_booked_;
  }

 private:
  struct Run {
    double work_ns = 0;
    double wait_ns = 0;
  };

  [[nodiscard]] double workers() const {
    const auto covered_ns = static_cast<double>(std::max<Nanos>(whole_.covered_ns, 1));
    return std::max(std::ceil((whole_.work_ns + whole_.wait_ns) / covered_ns - kWorkersSlack), 1.0);
  }

  // The longest that one run or one wait can have been, if the op's others were as usual.
  [[nodiscard]] NodeTimes longest(std::span<const Booked> rows) const {
    NodeTimes found;
    for (const auto [row, op] : rows) {
      // Under MPI a run is counted before the wait that follows it, maybe in an earlier window.
      const double others = std::max(static_cast<double>(row->runs) - 1, 0.0);
      const Run usual = others > 0 ? least_.at(op) : Run{};
      const double work_ns = static_cast<double>(row->work_ns) - others * usual.work_ns;
      const double wait_ns = static_cast<double>(row->wait_ns) - others * usual.wait_ns;
      if (std::max(work_ns, wait_ns) <= found.work_ns + found.wait_ns) continue;
      found = work_ns > wait_ns
                  ? NodeTimes{work_ns, 0, std::min(static_cast<double>(row->off_cpu_ns), work_ns)}
                  : NodeTimes{0, wait_ns};
    }
    return found;
  }

  NodeTimes whole_;
  NodeTimes as_booked_;
  NodeTimes moved_;
  std::unordered_map<std::uint64_t, Run> least_;  // Of any window's mean, by op.
  Nanos placed_from_ns_ = std::numeric_limits<Nanos>::max();
};

}  // namespace

void NodeTimes::add(const NodeTimes& other, double share) {
  work_ns += share * other.work_ns;
  wait_ns += share * other.wait_ns;
  off_cpu_ns += share * other.off_cpu_ns;
  covered_ns = add_times(covered_ns, other.covered_ns);
}

std::vector<NodeTimes> node_times(const RunTotals& totals, std::size_t nodes, Period period) {
  std::vector<Bookings> bookings(nodes);
  totals.each_of_nodes({{0, std::numeric_limits<Nanos>::max()}}, [&](const TotalsWindow& window) {
    each_node(window, nodes, [&](std::uint32_t node, std::span<const Booked> rows) {
      bookings[node].survey(Period::of(window), rows, period);
    });
  });
  totals.each_of_nodes_backwards(period.from_ns, [&](const TotalsWindow& window) {
    each_node(window, nodes, [&](std::uint32_t node, std::span<const Booked> rows) {
      bookings[node].place(Period::of(window), rows, period);
    });
  });
  std::vector<NodeTimes> times(nodes);
  std::ranges::transform(bookings, times.begin(),
                         [&](const Bookings& one) { return one.times(period); });
  return times;
}

}  // namespace lastin::query
