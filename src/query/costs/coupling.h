// How the components of a run shared a period: who worked, who waited for whom, and who set the
// pace.
#pragma once

#include "query/costs/slack.h"
#include "query/steps/components.h"
#include "query/totals/node_times.h"

namespace lastin::query {

struct ComponentTimes {
  Component component;
  std::optional<Source> barrier;  // Its widest, if it has one with generations in the period,
  Span span;                      // and those.
  NodeTimes mean;                 // Of its ranks.
  ComponentLoad load;
  NodeId busiest{};         // The rank with most work,
  double surplus_ns = 0;    // and what it had beyond the next.
  double gain_ns = 0;       // See slack.h.
  bool breaks_off = false;  // Some ranks' totals end early, as when their host is lost.
};

// That of a range of generations. If they are steps and the range has no end, it lasts until all
// components have taken theirs: an ensemble's members do not end together.
Period coupled_period(const Source& source, Range range, std::span<const Component> components);

// In the order of `components`. A wait is put on the component whose work was on the waiter's
// critical path, and so not on a coupler that only passed the data on.
std::vector<ComponentTimes> component_times(const Source& source, const RunTotals& totals,
                                            std::span<const Component> components, Period period);

// Otherwise the gains mean nothing.
bool all_work_is_known(std::span<const ComponentTimes> components);

// Quickening it would gain more than the noise.
bool holds_up(const ComponentTimes& component, Period period);

// One sentence without a full stop, as "ocean (ranks 1-4) sets the pace: ...". It is empty for a
// single component, and where the ranks' work is not known.
std::string pace_text(std::span<const ComponentTimes> components, Period period);

}  // namespace lastin::query
