// Turns the ranks' running totals into windows of time, and takes those to the first agent's sink.
#pragma once

#include "agent/timelines/ranks.h"
#include "agent/topics.h"
#include "record/totals.h"

namespace lastin::agent {

class Totals {
 public:
  Totals(Ranks& ranks, const RunClock& clock, const Placement& placement)
      : ranks_(ranks), clock_(clock), placement_(placement) {}

  // After the ranks' refresh. A window, if one is complete or this is the `last` call.
  std::optional<TotalsWindow> advance(bool last);

 private:
  // Whose time has been a rank's of late, and up to when.
  struct Counted {
    std::uint16_t lane = 0;
    Nanos until_ns = 0;
  };
  struct Counts {
    std::uint64_t runs = 0;
    std::uint64_t work_ticks = 0;
    std::uint64_t call_ticks = 0;
    Nanos off_cpu_ns = 0;
  };

  void add_rows(Rank& rank, TotalsWindow& window);
  std::uint32_t place_of(const OpKind& kind, TotalsWindow& window);

  Ranks& ranks_;
  const RunClock& clock_;
  const Placement& placement_;
  RunTime from_;
  std::uint64_t rows_ = 0;                      // Of the whole run, by this host's share.
  std::map<NodeId, std::vector<Counts>> told_;  // By op.
  std::map<NodeId, Counted> counted_;
  // In the window that is being made. Ops that have one name are one there.
  std::unordered_map<const OpKind*, std::uint32_t> places_;
  std::map<std::pair<std::string_view, std::string_view>, std::uint32_t> places_by_name_;
};

}  // namespace lastin::agent
