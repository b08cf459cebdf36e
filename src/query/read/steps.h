// Searches for particular generations, guided by the summaries.
#pragma once

#include "query/read/source.h"

namespace lastin::query {

// Keeps the generations with a cause that fits every part that is given. A row of `top` leads to
// its steps by its node, its host, or its kind and op.
struct CauseFilter {
  std::optional<NodeId> node;
  std::optional<std::string> host;
  std::optional<CauseKind> kind;
  std::optional<std::string> op;  // A name. Only causes of kind `op` fit it.
  NodeSet except;                 // If any, only causes that are charged to some other node fit.
  // The op need not be a cause: all its time on the critical path counts, as in compare().
  bool on_path = false;
  // Only causes of kind `op` fit it. The worst causes of all that do count together.
  std::function<bool(const Label&)> among_ops;

  [[nodiscard]] bool any() const {
    return node || host || kind || op || among_ops || !except.empty();
  }
};

struct RankedStep {
  Nanos score_ns = 0;          // Its time beyond the usual, or with a filter the excess of `cause`.
  Record record;               // Without chains.
  std::optional<Cause> cause;  // The worst that fits the filter.
};

// The worst first, and of equals the earliest.
std::vector<RankedStep> worst_steps(const Source& source, Span settled, const CauseFilter& filter,
                                    std::size_t limit);

// Than usual. Unlike is_slow(), this holds too if jitter explains it.
inline bool is_over_a_tenth_longer(const Record& record) {
  return record.usual_ns && record.duration_ns > add_times(*record.usual_ns, *record.usual_ns / 10);
}

// The nearest such generation on that side of `from`.
std::optional<Generation> next_slow(const Source& source, Generation from, Direction direction);

}  // namespace lastin::query
