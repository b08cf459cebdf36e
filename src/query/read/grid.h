// The time axis that the overview and the heat map share.
#pragma once

#include "query/read/json.h"
#include "query/read/sweep.h"

namespace lastin::query {

// Cuts a span at the multiples of a power of two, so that summaries never straddle a cut.
class Grid {
 public:
  Grid(Span span, std::uint64_t most) : span_(span) {
    while (size() > most && shift_ < 63) ++shift_;
  }

  [[nodiscard]] std::size_t size() const { return span_.empty() ? 0 : place(span_.last()) + 1; }
  [[nodiscard]] std::uint64_t width() const { return 1ULL << shift_; }
  [[nodiscard]] std::size_t place(Generation generation) const {
    return (raw(generation) >> shift_) - (raw(span_.from) >> shift_);
  }
  [[nodiscard]] Span part(std::size_t place) const {
    const Generation from{((raw(span_.from) >> shift_) + place) << shift_};
    return {std::max(from, span_.from), std::min(from + (width() - 1), span_.last()) + 1};
  }
  // The highest level whose blocks, cut into `parts`, are no wider than this grid's parts.
  [[nodiscard]] int level(std::uint64_t parts) const {
    int level = kTopLevel;
    while (level > kEntriesOnly && Block::size_at(level) / parts > width()) --level;
    return level;
  }

 private:
  Span span_;
  int shift_ = 0;
};

// The fields that both pictures start with.
inline Json frame(const Source& source, const Window& window, const Grid& grid) {
  const bool empty = window.all.empty();
  return {{"run", source.run->name},
          {"barrier", source.barrier()},
          {"from", empty ? Json() : Json(window.all.from)},
          {"to", empty ? Json() : Json(window.all.last())},
          {"width", grid.width()},
          {"doubt", text_or_null(window.doubt)}};
}

}  // namespace lastin::query
