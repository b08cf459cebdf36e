#include "query/totals/interim_totals.h"

#include <algorithm>
#include <map>
#include <unordered_map>
#include <utility>

#include "base/error.h"

namespace lastin::query {
namespace {

struct InterimWindow {
  bool of_ops = false;
  std::string_view bytes;
  TotalsWindow window;
};

// How much of one node's open window has been taken.
struct OpenPart {
  bool is_whole = false;
  const InterimWindow* ops_from = nullptr;
  OpTotals in_ops;
};
// By the start of the window, and by node.
using OpenParts = std::map<Nanos, std::unordered_map<NodeId, OpenPart>>;

std::vector<InterimWindow> latest_first(std::span<const InterimPiece> interim) {
  std::vector<InterimWindow> windows;
  for (const auto& [slot, bytes] : interim) {
    try {
      windows.push_back({kind_of_interim(slot) != InterimKind::sums, bytes, decode_totals(bytes)});
    } catch (const Malformed&) {
      continue;  // The first agent passes them on unread.
    }
  }
  std::ranges::stable_sort(windows, std::greater(),
                           [](const InterimWindow& one) { return one.window.to_ns; });
  return windows;
}

void take_ops(InterimWindow& one, OpenParts& parts, std::vector<TotalsPiece>& pieces) {
  TotalsWindow& window = one.window;
  auto& by_node = parts[window.from_ns];
  const std::size_t left_out = std::erase_if(window.rows, [&](const OpTotals& row) {
    OpenPart& part = by_node[row.node];
    if (part.is_whole || (part.ops_from != nullptr && part.ops_from != &one)) return true;
    part.ops_from = &one;
    part.in_ops.runs += row.runs;
    for (const auto time : {&OpTotals::work_ns, &OpTotals::off_cpu_ns, &OpTotals::wait_ns})
      part.in_ops.*time = std::min(part.in_ops.*time + row.*time, 2 * window.to_ns);
    return false;
  });
  if (window.rows.empty()) return;
  pieces.push_back({{window.from_ns, window.to_ns},
                    left_out == 0 ? std::string(one.bytes) : encode_interim_totals(window)});
}

void take_rests(const TotalsWindow& sums, OpenParts& parts, std::vector<TotalsWindow>& rests) {
  for (OpTotals row : sums.rows) {
    OpenPart& part = parts[sums.from_ns][row.node];
    const Nanos from_ns = part.ops_from != nullptr ? part.ops_from->window.to_ns : sums.from_ns;
    if (std::exchange(part.is_whole, true) || from_ns >= sums.to_ns) continue;
    row.op = 0;
    row.runs -= std::min(row.runs, part.in_ops.runs);
    for (const auto time : {&OpTotals::work_ns, &OpTotals::off_cpu_ns, &OpTotals::wait_ns})
      row.*time -= std::min(row.*time, part.in_ops.*time);
    row.off_cpu_ns = std::min(row.off_cpu_ns, row.work_ns);
    if (rests.empty() || rests.back().from_ns != from_ns || rests.back().to_ns != sums.to_ns)
      rests.push_back({from_ns, sums.to_ns, {Label()}});
    rests.back().rows.push_back(row);
  }
}

}  // namespace

OpenWindows open_windows(std::span<const InterimPiece> interim,
                         std::span<const TotalsPiece> saved) {
  std::vector<InterimWindow> windows = latest_first(interim);
  OpenParts parts;
  for (const InterimWindow& one : windows) parts[one.window.from_ns];
  for (const TotalsPiece& piece : saved) {
    const auto ended = parts.find(piece.head.from_ns);
    if (ended == parts.end()) continue;
    for (const OpTotals& row : decode_totals(piece.bytes).rows)
      ended->second[row.node].is_whole = true;
  }
  OpenWindows open;
  for (InterimWindow& one : windows) {
    // Nodes' ops are compared with each other, so a snapshot counts only once all have sent theirs.
    if (one.of_ops && one.window.to_ns + kInterimSpreadNs + kSecond <= windows[0].window.to_ns)
      take_ops(one, parts, open.of_ops);
  }
  for (const InterimWindow& one : windows) {
    if (!one.of_ops) take_rests(one.window, parts, open.rests);
  }
  return open;
}

}  // namespace lastin::query
