// Finds the time in which coupled components of a runtime were delayed at once. The run lost that
// only once, and mending one of them alone would gain none of it.
#pragma once

#include <functional>
#include <span>

#include "query/source.h"
#include "store/log/summary.h"

namespace lastin::query {

// Calls `discount` with the part of each such delay that the others' equal shares cover. Barriers
// are coupled if they have no member in common, and each one's paths pass through the other's. So
// the members of an ensemble, and a component that only sends, keep their whole delays.
void find_side_by_side(std::span<const Source> sources, std::span<const Span> spans,
                       const std::function<void(const Culprit&)>& discount);

}  // namespace lastin::query
