// Sums over a window of time, of two sorts. What each node's ops took, whether or not they were on
// a critical path, shows a node that is slightly slow. What a barrier's critical path was made of
// shows what that cost.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "base/label.h"
#include "base/node_set.h"

namespace lastin {

// What a stretch of a critical path is. It starts as CauseKind does. `barrier` is a barrier's way
// up and down, `scheduling` the way from one op to the next on a node, and `folded` was not
// followed.
enum class PathKind : std::uint8_t {
  op,
  message,
  relay,
  profiler,
  unknown,
  barrier,
  scheduling,
  folded
};

struct OpTotals {
  NodeId node{};
  std::uint32_t op = 0;  // An index into the window's `ops`.
  std::uint64_t runs = 0;
  Nanos work_ns = 0;     // In the op's runs,
  Nanos off_cpu_ns = 0;  // of which without a core, blocked or stopped.
  Nanos wait_ns = 0;     // Waiting for others, next to those runs. It is no part of the work.
  bool operator==(const OpTotals&) const = default;
};

// The excess of the records' causes is left out, since their summaries have it exactly.
struct PathTotals {
  NodeId node{};
  std::uint32_t op = 0;
  std::uint64_t runs = 0;
  Nanos path_ns = 0;
  Nanos folded_ns = 0;  // The part of that which no chain lists.
  Nanos caused_ns = 0;  // What was left out of these runs, unless all nodes did alike.
  bool operator==(const PathTotals&) const = default;
};

// Who started a run, and as which job of a batch system. Either is empty if it is not known.
struct RunOwner {
  std::string user;
  std::string job;
};

// Any sink of a run may be given any of its nodes, so hosts may report for themselves or through
// another, and their windows need not agree. A node's windows do not overlap, and all of its rows
// for one come in one TotalsWindow. Give a node that did nothing a row of zeros: readers count the
// time that no window covers as not known.
struct TotalsWindow {
  Nanos from_ns = 0;  // Since the run's start, as Record::triggered_ns is.
  Nanos to_ns = 0;
  std::vector<Label> ops;
  std::vector<OpTotals> rows;  // In any order.
  // For each op, or empty: its baseline's median absolute deviation, if it has a baseline.
  std::vector<std::optional<Nanos>> spreads_ns;

  // In place of `rows`: the path of a barrier's generations from `first` on, which took this time.
  struct Path {
    std::string barrier;
    Generation first{};
    std::uint64_t generations = 0;
    std::vector<PathKind> kinds;  // For each op.
    std::vector<PathTotals> rows;
    bool operator==(const Path&) const = default;
  };
  std::optional<Path> path;

  // In a host's first window under MPI. They are stored as a piece of their own, with no time.
  struct Program {
    std::string path;
    NodeSet ranks;
    bool operator==(const Program&) const = default;
  };
  std::vector<Program> programs;
  bool operator==(const TotalsWindow&) const = default;

  // Node 0's first window. It is as long as the time from the launch to the run's start, which is
  // none under MPI. It is stored as the path of no generations, whose op tells the run's owner.
  static TotalsWindow of_set_up(Nanos length_ns, const RunOwner& owner = {}) {
    return {.to_ns = length_ns,
            .ops = {Label(owner.user, owner.job)},
            .path = Path{.kinds = {PathKind::folded}, .rows = {PathTotals{}}}};
  }
  [[nodiscard]] bool is_set_up() const { return path && path->barrier.empty(); }
  [[nodiscard]] RunOwner owner() const {
    if (!is_set_up() || ops.empty()) return {};
    return {std::string(ops[0].name()), std::string(ops[0].source())};
  }
};

// Where to end the window that starts at `from_ns`, if the whole run has `rows` pairs of a node and
// an op. Early ones are short. Later ones keep a replica's totals under 30 MB in six hours. Ends
// are multiples of a power of two seconds, so that different producers' windows nest.
Nanos totals_window_end_ns(Nanos from_ns, std::uint64_t rows);

// One or more pieces, each a window with some of the nodes, of about 5 bytes a row. Times are
// rounded to a millionth of the window or less. Throws std::invalid_argument for an op, node or
// time that is out of range.
std::vector<std::string> encode_totals(TotalsWindow window);
// Likewise for the nodes of a window that is still open (interim.h), as one piece, whose times are
// 16 times coarser. It must have a row.
std::string encode_interim_totals(TotalsWindow window);
// Safe on any bytes: throws Malformed. Rows come by op and then by node.
TotalsWindow decode_totals(std::string_view piece);
// The same without ops and rows, which is quick.
TotalsWindow decode_totals_head(std::string_view piece);

}  // namespace lastin
