// The standing excess (standing.h) of all of a run's barriers, each part once.
#pragma once

#include "query/costs/standing.h"
#include "store/log/summary.h"

namespace lastin::query {

struct BarrierSums {
  const Source* source = nullptr;
  Span span;
  Cell steps;
};

struct Charge {
  const BarrierSums* barrier = nullptr;
  StandingExcess excess;
  CauseKind kind = CauseKind::op;
  // If the excess counts generations of several steps: the runs in those, and the steps with any.
  double cause_runs = 0;
  double cause_steps = 0;
};

// The part of the span, from 0 to 1, in which the charges came to a quarter of their mean or more.
double covered_share(std::span<const Charge> charges, Span span);

// The part of `to` that is as `part` is of `whole`: steps in place of generations.
Span in_proportion(Span part, Span whole, Span to);

// A slow node holds up several barriers with the same runs, so each op's excess counts for the
// barrier that it cost most, and only for its saved generations. It sorts `barriers`, widest first.
// `of_nodes` gets the rest of what was found, for each node from the widest barrier that it is in.
std::vector<Charge> standing_charges(std::vector<BarrierSums>& barriers, Standing& of_nodes,
                                     std::string& doubt);

}  // namespace lastin::query
