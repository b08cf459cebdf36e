// Searches for particular generations, guided by the summaries.
#pragma once

#include "query/source.h"

namespace lastin::query {

// Keeps the generations whose cause fits every part that is given. A row of `top` leads to its
// steps by its node, its host, or its kind and op.
struct CauseFilter {
  std::optional<NodeId> node;
  std::optional<std::string> host;
  std::optional<CauseKind> kind;
  std::optional<std::string> op;  // A name. Only causes of kind `op` fit it.

  [[nodiscard]] bool any() const { return node || host || kind || op; }
};

// What steps are ranked by: their duration, or with a filter their cause's excess.
Nanos step_score(const Record& record, const CauseFilter& filter);

// The worst first, and of equals the earliest. They come without chains.
std::vector<Record> worst_steps(const Source& source, Span settled, const CauseFilter& filter,
                                std::size_t limit);

enum class Direction : std::uint8_t { forward, back };

// The nearest generation on that side of `from` that took over a tenth longer than usual.
std::optional<Generation> next_slow(const Source& source, Generation from, Direction direction);

}  // namespace lastin::query
