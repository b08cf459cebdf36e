// Places the excess of a record's causes in time, by its chain.
#pragma once

#include "query/totals/windows.h"

namespace lastin::query {

// Some of one cause's excess, and when it was lost.
struct TimedCharge {
  Culprit culprit;  // Its excess is this part's.
  NodeId peer{};
  OpId run{};  // Not zero if it is that of one run, which other barriers' chains may list too.
  // As long as the excess, if the chain tells when that was. Otherwise it lay somewhere inside.
  Period period;
  Period widest;  // All of its run. A run is overdue at its end, but may have lost the time sooner.
  bool folded =
      false;  // Then both are the stretch of the path whose links the chain does not list.
  std::uint8_t cause = 0;  // Its place among the record's.

  // How much of it lies in the other period, if it is spread evenly.
  [[nodiscard]] Nanos part_in_ns(Period other) const;
};

// A cause's charges follow each other, and add up to its excess. The record must have its chains.
std::vector<TimedCharge> timed_charges(const Record& record, bool mpi);

}  // namespace lastin::query
