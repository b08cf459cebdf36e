// `profile --by routine`, and the other profiles for one routine.
#pragma once

#include "query/commands/top/top.h"
#include "query/routines/routine_times.h"

namespace lastin::query {

// The critical path as a call tree. Each routine comes before those that it calls, of which the
// longest is first: {run, barrier, kind ("routine" or "region"), routine, callers (outermost
// first), path_ns, own_ns, paused_ns and estimated_ns (as in RoutineTime), share, elapsed_ns,
// knows_callers (false if the run did not record them)}. Time in no routine has rows too, whose
// `kind` is a PathKind. So all `own_ns` add up to `elapsed_ns`.
//
// With a `routine`, only that and what it calls are listed.
Listing<Json> profile_by_routine(const Source& source, Range range,
                                 const std::optional<std::string>& routine = {});

// The same rows for one generation, each with usual_ns and usual_own_ns: the mean of a few nearby
// that took as long as usual, or null if there are none.
Listing<Json> routines_against_usual(const Source& source, Generation generation);

// As profile(), for the routine's ops alone. An op that has its name elsewhere too counts in
// proportion. Of a node, `last` is null.
Listing<Json> profile_in_routine(const Source& source, By by, Range range,
                                 const std::string& routine, const std::optional<NodeSet>& nodes);

// Whichever profile `--by` and `--routine` ask for.
Listing<Json> profile_by_word(const Source& source, std::string_view by, Range range,
                              const std::optional<std::string>& routine,
                              const std::optional<NodeSet>& nodes);

// Puts rows of routines in the order above.
void sort_as_tree(std::vector<Json>& rows);
// Of any profile. Of routines it keeps the `limit` longest, and so their callers too.
void keep_first_rows(std::vector<Json>& rows, std::size_t limit);
std::string routine_profile_text(const std::vector<Json>& rows, bool mpi);

// What to add to a text about routines, if the run did not record their callers.
inline constexpr std::string_view kNoCallers =
    "This run has no record of callers, so each routine stands alone, without those that it "
    "calls.\n";

}  // namespace lastin::query
