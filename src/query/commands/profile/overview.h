// Pictures of a barrier over time. They are exact at every zoom: a bucket or column is a power of
// two generations wide and starts at a multiple of that, except where the range cuts it. So there
// are between half as many as were asked for and that many.
#pragma once

#include "query/read/json.h"
#include "query/read/source.h"

namespace lastin::query {

inline constexpr std::uint64_t kMaxBuckets = 2000;
inline constexpr std::uint64_t kMaxColumns = 256;
inline constexpr std::uint64_t kMaxHeatRows = 64;
inline constexpr std::uint64_t kMaxBreakdownColumns = 64;

// {run, barrier, first, last (of the whole barrier; null if it has none), live, from, to (null for
//  an empty range), width, usual_ns (the whole barrier's median, whatever the range), saved,
//  dropped, pending, doubt,
//  buckets: [{first, last, saved, dropped, pending, slow, reason (where it is known),
//    and if any is saved: min_ns, mean_ns, max_ns, slowest (the generation of max_ns),
//    at_ns (its time since the start), cause: null | {kind, node, op, excess_ns}}]}
Json overview(const Source& source, Range range, std::uint64_t buckets);

// The time lost to each of the worst nodes as `top` charges it, worst first, and to all the others
// together. What is in no record's causes is spread evenly over each stretch in which it showed.
// {run, barrier, from, to, width, doubt, columns: [{first, last}],
//  rows: [{node, host, lost_ns, cells: [ns for each column]}], others: {nodes, lost_ns, cells}}
Json heatmap(const Source& source, Range range, std::uint64_t columns, std::uint64_t rows);

// The profile by op of each column, from its first saved generation to its last, in five parts:
// {run, barrier, from, to, width, doubt, columns: [{first, last, from_ns, to_ns, work_ns,
//  imbalance_ns (null if the run has no totals), messages_ns (barriers too), noise_ns (ops',
//  and all stalls), other_ns}], whole (the same for the whole range, or null)}
Json breakdown(const Source& source, Range range, std::uint64_t columns);

}  // namespace lastin::query
