// Passes over settled generations by the shortest way: through the largest summaries that fit, and
// through the entries only where none does.
#pragma once

#include <algorithm>

#include "query/read/source.h"
#include "query/read/spare_cores.h"
#include "record/batch.h"

namespace lastin::query {

inline constexpr int kEntriesOnly = -1;
inline constexpr int kTopLevel = kSummaryLevels - 1;

// Each generation of a span reaches exactly one of the callbacks, in order.
struct Sweep {
  int level = kTopLevel;  // The highest that may be used.
  Detail detail = Detail::without_chains;
  SummaryPart part = SummaryPart::nodes;
  bool walked_only = false;  // Ordinary rows, which have no cause, are passed over.
  std::function<void(const Record&)> saved;
  std::function<void(Span, const std::string& reason)> dropped;  // May be empty.
  std::function<void(const Summary&)> summary;

  void run(const Source& source, Span settled) const;
};

// For a sweep that may have to read every entry: a few dozen parts at most, which end where
// summaries do.
std::vector<Span> parts_for_cores(Span span);

// What sum(part) gives for each of those.
template <class Sum>
auto sums_of_parts(Span span, Sum sum) {
  const std::vector<Span> parts = parts_for_cores(span);
  std::vector<std::invoke_result_t<Sum, Span>> sums(parts.size());
  on_spare_cores(parts.size(), [&](std::size_t i) { sums[i] = sum(parts[i]); });
  return sums;
}

// Calls all of them, and if they read a long span, at the same time.
void read_together(Span span, const std::vector<std::function<void()>>& readings);

// Throws Malformed unless the entry holds just the generations that it names.
RecordColumns decode_entry(const Entry& entry, Detail detail);

inline Span span_of(Block block) { return {block.first(), block.last() + 1}; }
inline Span span_of(Block block, std::size_t cell) {
  const Generation from = block.first() + cell * block.cell_size();
  return {from, from + block.cell_size()};
}

// The span's first or last saved generation, without chains.
std::optional<Record> nearest_saved(const Source& source, Span settled, Direction direction);

// What summaries keep, for any span. A run's totals (windows.h) are another thing.
struct SpanSums {
  Cell steps;
  Tallies tallies;
};

inline bool has_causes(const Tallies& tallies) {
  return std::ranges::any_of(tallies.ops, [](const OpTally& one) { return one.blame.steps > 0; });
}

// Without chains, the ops' time on the critical path is incomplete.
SpanSums sum_span(const Source& source, Span settled, Detail detail,
                  SummaryPart part = SummaryPart::nodes, int level = kTopLevel);

}  // namespace lastin::query
