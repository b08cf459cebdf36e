// Where the time went, by op, node or host, and how well the work was balanced.
#pragma once

#include "query/commands/top/top.h"
#include "query/totals/windows.h"

namespace lastin::query {

NodeSet all_nodes(const RunInfo& run);
// The barrier's members, or for steps all ranks.
NodeSet default_nodes(const Source& source);

// The barrier that is named, or else the run's `step`, or else the one with most generations.
Source open_main_barrier(Reader& reader, std::string_view run, std::string_view barrier);

// What the critical path was made of, longest first: {run, barrier, kind (a PathKind), op, source
// and runs (null but for kind "op"), path_ns, share, imbalance_ns (null if the run has no totals),
// noise_ns (its causes' other excess), elapsed_ns}. The rows' `path_ns` add up to `elapsed_ns`.
// Dropped generations count as `folded`.
Listing<Json> profile_by_op(const Source& source, Range range);
// The same rows, for one who asks about many spans.
std::vector<Json> op_rows(const Source& source, const RunTotals& totals, Span settled);

// By op, as above. Otherwise a row for each of `nodes`, or each host of one, those with
// most work first: {run, barrier, then node and host | host and nodes, then last (generations in
// which it was ready last), path_ns (its ops' time on critical paths), work_ns, wait_ns,
// off_cpu_ns, covered_ns}.
//
// The last four come from the run's totals, for the time that the range's generations took. A
// window that reaches outside that counts in proportion. `covered_ns` is how much of the time has
// totals, summed over a host's nodes, and where it is 0 the other three are null. Only MPI ranks
// measure `off_cpu_ns`.
Listing<Json> profile(const Source& source, By by, Range range,
                      const std::optional<NodeSet>& nodes = {});

// One row: {run, barrier, elapsed_ns, covered_ns (the least of any member), load_balance (mean work
// over the most), parallel_efficiency (mean work over elapsed)}. Work counts as a share of each
// node's covered time, on all its workers. Both ratios are null unless every member has totals.
Listing<Json> profile_summary(const Source& source, Range range,
                              const std::optional<NodeSet>& nodes = {});

// A row for each component, the one that sets the pace first: {run, barrier, component, ranks
// ("0-15"), steps (its own, or null), work_ns and wait_ns (of its mean rank), waits_for:
// [{component, wait_ns}], gain_ns, elapsed_ns}. See coupling.h. Times that are not known are null.
Listing<Json> profile_by_component(const Source& source, Range range);
// Only who they are, which is quick: {component, ranks, steps, shown (the source is its own)}.
Listing<Json> component_list(const Source& source);

std::string profile_by_component_text(const std::vector<Json>& rows, std::string_view node_word);

std::string profile_by_op_text(const std::vector<Json>& rows, std::string_view node_word);
std::string profile_text(const std::vector<Json>& rows, By by, std::string_view node_word);
std::string profile_summary_text(const Json& summary, std::string_view node_word);
// What a terminal calls one of its rows.
std::string profile_row_text(const Json& row, std::string_view node_word);

}  // namespace lastin::query
