// Two runs side by side, or two windows of one.
#pragma once

#include <span>

#include "query/read/json.h"
#include "query/read/source.h"
#include "steps/step_choice.h"

namespace lastin::query {

struct Windows {
  Range before;
  Range after;
  std::optional<std::string> routine;  // Only its ops count, and those of what it calls.
  bool by_routine = false;
};

// What changed from `before` to `after`. Times are for each saved step, so that runs of different
// lengths compare. Each list holds the `limit` rows that changed most, from worse to better.
//
// {barrier, component, doubt, before and after: {run, from, to, saved, mean_step_ns, slow_steps},
// change_ns,
//  ops: [{kind, op, before_op, source, before_ns, after_ns, change_ns, before_run_ns,
//  after_run_ns}],
//  nodes: [{node, host, before_host, before_ns, after_ns, change_ns}]}
//
// Each side also has pauses_ns and spread_ns (step_spread.h, or null). pauses_change_ns is the part
// of `change_ns` that is pauses of nodes, and beyond_spread says whether the rest exceeds both
// spreads, or is null.
//
// It has the fields of differences.h too.
//
// By routine there are `routines` too (routine_changes.h) and knows_callers, and for one routine
// `routine`: {name, before_ns, after_ns, change_ns}. Two runs of one name each have a `selector`.
//
// The ops' rows are those of `profile`, so an op that became slower everywhere shows although it is
// never unusual; *_run_ns is the mean of one run there, or null. A node's time is what `top`
// charges.
Json compare(const Source& before, const Source& after, std::uint64_t limit,
             const Windows& windows = {});

// The same for each barrier of which both runs have a saved generation. `choice` is as for
// counterpart().
Listing<Json> compare_all(std::span<const Source> before, std::span<const Source> after,
                          std::uint64_t limit, const Windows& windows = {},
                          const std::optional<StepChoice>& choice = {});

std::string compare_text(const Json& comparison, std::string_view node_word);

}  // namespace lastin::query
