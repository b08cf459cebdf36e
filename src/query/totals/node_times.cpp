#include "query/totals/node_times.h"

#include <algorithm>
#include <bitset>
#include <cmath>
#include <limits>
#include <optional>
#include <unordered_map>

#include "blame/cause_sum.h"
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

// The program's own thread runs beside the workers, and can wait at the same time.
template <class Part>
struct Lanes {
  Part workers;
  Part own_thread;
};
using NodeRows = Lanes<std::vector<Booked>>;

// Nodes are dealt out to threads in stripes, of which a piece of totals mostly has one or two.
constexpr std::size_t kStripes = 16;
constexpr std::size_t kNodesInStripe = 64;
using Stripes = std::bitset<kStripes>;

std::size_t stripe_of(NodeId node) { return raw(node) / kNodesInStripe % kStripes; }

// Calls take(node, its rows) for each node of the window.
void each_node(const TotalsWindow& window, std::size_t nodes, auto take,
               Stripes wanted = ~Stripes()) {
  std::unordered_map<std::uint32_t, NodeRows> by_node;
  for (const OpTotals& row : window.rows) {
    if (raw(row.node) >= nodes || !wanted[stripe_of(row.node)]) continue;
    const Label& op = window.ops[row.op];
    NodeRows& rows = by_node[raw(row.node)];
    (op.name() == kOwnThreadOp ? rows.own_thread : rows.workers).push_back({&row, op.hash()});
  }
  for (const auto& [node, rows] : by_node) take(node, rows);
}

// Calls take(node, window, its rows) for a node's windows in order, and for many nodes at once.
void each_node_together(const EachWindow& each, std::size_t nodes, auto take) {
  constexpr std::size_t kWindowsAtOnce = 64;
  const auto take_rows = [&](const TotalsWindow& window, Stripes wanted) {
    const auto of_node = [&](std::uint32_t node, const NodeRows& rows) {
      take(node, Period::of(window), rows);
    };
    each_node(window, nodes, of_node, wanted);
  };
  if (nodes <= kNodesInStripe || reading_threads() == 1)
    return each([&](const TotalsWindow& window) { take_rows(window, ~Stripes()); });
  std::vector<std::pair<TotalsWindow, Stripes>> held(kWindowsAtOnce);
  std::size_t count = 0;
  const auto take_held = [&] {
    on_spare_cores(kStripes, [&](std::size_t stripe) {
      for (const auto& [window, stripes] : std::span(held).first(count)) {
        if (stripes[stripe]) take_rows(window, Stripes().set(stripe));
      }
    });
    count = 0;
  };
  each([&](const TotalsWindow& window) {
    auto& [copy, stripes] = held[count++];
    copy = window;
    stripes.reset();
    for (const OpTotals& row : window.rows) stripes[stripe_of(row.node)] = true;
    if (count == kWindowsAtOnce) take_held();
  });
  take_held();
}

NodeTimes sum_of(std::span<const Booked> rows) {
  NodeTimes sum;
  for (const auto [row, op] : rows) {
    sum.add({static_cast<double>(row->work_ns), static_cast<double>(row->wait_ns),
             static_cast<double>(row->off_cpu_ns)});
  }
  return sum;
}

// One lane's windows. All are surveyed, and then placed from the last to the first.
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

  // Returns when the long run or wait ended amid which the window began, if it did. `others_ns` is
  // that of the other lane.
  std::optional<Nanos> place(Period window, std::span<const Booked> rows, Period period,
                             std::optional<Nanos> others_ns = {}) {
    NodeTimes rest = sum_of(rows);
    moved_.add({.covered_ns = window.within(period).length_ns()});
    const Nanos booked_ns =
        std::llround((rest.work_ns + rest.wait_ns) / std::max(rate(), workers()));
    Nanos to_ns = std::min(window.to_ns, placed_from_ns_);
    Nanos from_ns = to_ns - booked_ns;
    if (workers() == 1 && booked_ns > 0) {
      // Only one run can have begun before the window, so no surplus is carried on and on.
      to_ns = std::max(to_ns, window.from_ns);
      from_ns = std::max(to_ns - booked_ns, window.from_ns - longest_with_wait_ns(rows));
    }
    const NodeTimes first = longest(rows);
    const Nanos first_ns = std::llround(first.work_ns + first.wait_ns);
    const double long_ns = kLongShare * static_cast<double>(window.length_ns());
    // A lane that books little else does not show where in the window its wait ended.
    if (others_ns && first.wait_ns > long_ns) from_ns = std::min(from_ns, *others_ns - first_ns);
    from_ns = placed_from_ns_ = std::min(window.from_ns, from_ns);
    const bool long_first =
        workers() == 1 && static_cast<double>(window.from_ns - from_ns) > long_ns;
    if (long_first) {
      from_ns += first_ns;
      moved_.add(first, Period{placed_from_ns_, from_ns}.share_in(period));
      rest.add(first, -1);
    }
    moved_.add(rest, Period{std::min(from_ns, to_ns - 1), to_ns}.share_in(period));
    return long_first ? std::optional(from_ns) : std::nullopt;
  }

  // The moves are estimates, so figures that they hardly change stay as they were booked.
  [[nodiscard]] NodeTimes times(Period period) const {
    const double change_ns = std::abs(moved_.work_ns - as_booked_.work_ns) +
                             std::abs(moved_.wait_ns - as_booked_.wait_ns);
    return change_ns > kLeastChange * static_cast<double>(period.length_ns()) ? moved_ : as_booked_;
  }

  // Of all runs and waits.
  [[nodiscard]] NodeTimes longest(std::span<const Booked> rows) const {
    NodeTimes found;
    for (const Booked& one : rows) {
      const auto [work_ns, wait_ns] = longest_of(one);
      if (std::max(work_ns, wait_ns) <= found.work_ns + found.wait_ns) continue;
      found =
          work_ns > wait_ns
              ? NodeTimes{work_ns, 0, std::min(static_cast<double>(one.row->off_cpu_ns), work_ns)}
              : NodeTimes{0, wait_ns};
    }
    return found;
  }

 private:
  struct Run {
    double work_ns = 0;
    double wait_ns = 0;
  };

  [[nodiscard]] double rate() const {
    return (whole_.work_ns + whole_.wait_ns) /
           static_cast<double>(std::max<Nanos>(whole_.covered_ns, 1));
  }
  [[nodiscard]] double workers() const { return std::max(std::ceil(rate() - kWorkersSlack), 1.0); }

  // The longest that one run, and one wait, can have been if the op's others were as usual.
  [[nodiscard]] Run longest_of(const Booked& one) const {
    // Under MPI a run is counted before the wait that follows it, maybe in an earlier window.
    const double others = std::max(static_cast<double>(one.row->runs) - 1, 0.0);
    const Run usual = others > 0 ? least_.at(one.op) : Run{};
    return {static_cast<double>(one.row->work_ns) - others * usual.work_ns,
            static_cast<double>(one.row->wait_ns) - others * usual.wait_ns};
  }

  [[nodiscard]] Nanos longest_with_wait_ns(std::span<const Booked> rows) const {
    Run most;
    for (const Booked& one : rows) {
      const Run run = longest_of(one);
      most = {std::max(most.work_ns, run.work_ns), std::max(most.wait_ns, run.wait_ns)};
    }
    return std::llround(most.work_ns + most.wait_ns);
  }

  NodeTimes whole_;
  NodeTimes as_booked_;
  NodeTimes moved_;
  std::unordered_map<std::uint64_t, Run> least_;  // Of any window's mean, by op.
  Nanos placed_from_ns_ = std::numeric_limits<Nanos>::max();
};

void each_backwards(const RunTotals& totals, Nanos after_ns, const TakeWindow& take) {
  std::ranges::for_each(totals.rests(), take);
  totals.each_of_nodes_backwards(after_ns, take);
}

}  // namespace

void NodeTimes::add(const NodeTimes& other, double share) {
  work_ns += share * other.work_ns;
  wait_ns += share * other.wait_ns;
  off_cpu_ns += share * other.off_cpu_ns;
  covered_ns = add_times(covered_ns, other.covered_ns);
}

std::vector<NodeTimes> node_times(const EachWindow& all, const EachWindow& backwards,
                                  std::size_t nodes, Period period) {
  std::vector<Lanes<Bookings>> bookings(nodes);
  each_node_together(all, nodes, [&](std::uint32_t node, Period window, const NodeRows& rows) {
    bookings[node].workers.survey(window, rows.workers, period);
    bookings[node].own_thread.survey(window, rows.own_thread, period);
  });
  each_node_together(
      backwards, nodes, [&](std::uint32_t node, Period window, const NodeRows& rows) {
        auto& [workers, own_thread] = bookings[node];
        const std::optional<Nanos> ended_ns = workers.place(window, rows.workers, period);
        own_thread.place(window, rows.own_thread, period, ended_ns);
      });
  std::vector<NodeTimes> times(nodes);
  std::ranges::transform(bookings, times.begin(), [&](const Lanes<Bookings>& one) {
    NodeTimes sum = one.own_thread.times(period);
    sum.covered_ns = 0;
    sum.add(one.workers.times(period));
    return sum;
  });
  return times;
}

std::vector<NodeTimes> node_times(const RunTotals& totals, std::size_t nodes, Period period) {
  return node_times(
      [&](const TakeWindow& take) {
        totals.each_of_nodes({{0, std::numeric_limits<Nanos>::max()}}, take);
        std::ranges::for_each(totals.rests(), take);
      },
      [&](const TakeWindow& take) { each_backwards(totals, period.from_ns, take); }, nodes, period);
}

void each_booking(const RunTotals& totals, std::size_t nodes, const TakeBooking& take) {
  std::vector<Bookings> bookings(nodes);
  const auto each = [&](auto visit) {
    each_backwards(totals, 0, [&](const TotalsWindow& window) {
      each_node(window, nodes, [&](std::uint32_t node, const NodeRows& rows) {
        visit(node, Period::of(window), rows);
      });
    });
  };
  each([&](std::uint32_t node, Period window, const NodeRows& rows) {
    bookings[node].survey(window, rows.workers, window);
  });
  each([&](std::uint32_t node, Period window, const NodeRows& rows) {
    NodeTimes all = sum_of(rows.workers);
    all.add(sum_of(rows.own_thread));
    take(NodeId{node}, window, all, bookings[node].longest(rows.workers));
  });
}

}  // namespace lastin::query
