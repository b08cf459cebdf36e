// What interim totals (record/interim.h) add to a run's saved windows.
#pragma once

#include <span>

#include "record/interim.h"
#include "record/totals.h"

namespace lastin::query {

struct TotalsPiece {
  TotalsWindow head;
  std::string bytes;
};

// No time of any node is in two of these, or in one and a saved window.
struct OpenWindows {
  std::vector<TotalsPiece> of_ops;  // Like saved windows.
  // What followed those, in a row for each node, whose op has no name.
  std::vector<TotalsWindow> rests;
};

// `interim` may have pieces of any age, damaged ones, and several for a slot.
OpenWindows open_windows(std::span<const InterimPiece> interim, std::span<const TotalsPiece> saved);

}  // namespace lastin::query
