// The union of several barriers' charges (timed_charges.h): a stretch of lost time counts once,
// however many of them it held up. A barrier's own records do not repeat each other.
#pragma once

#include <span>

#include "query/totals/timed_charges.h"

namespace lastin::query {

// Takes what is left of one generation's causes. `barrier` indexes the sources.
using TakeCharged = std::function<void(std::size_t barrier, Generation, std::span<const Culprit>)>;

// The range numbers the generations of the main barrier. Of the others' charges it holds what lies
// in the time that those took, so adjacent ranges add up. It reads the range's records that have a
// cause, and holds those of about `at_once` generations. One that spans two such parts is taken
// twice.
//
// Two charges are the same time if they are of one run, or lie on one node at once, or if they
// coincide on barriers with a common member, as when a host is stopped. The time then goes to the
// chain that places it best, to a barrier of the culprit's own, and to the main one, in that order.
// What coupled components (side_by_side.h) lost at once is shared equally.
void charge_once(std::span<const Source> sources, Range range, const TakeCharged& take,
                 std::uint64_t at_once = 1U << 14);

}  // namespace lastin::query
