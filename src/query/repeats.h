// Finds the delays that held up several barriers, so that a ranking charges each once.
#pragma once

#include <span>

#include "query/source.h"

namespace lastin::query {

// Calls `discount` for each cause that is the same delay as one in another barrier with at least as
// much excess (see Cause::op_id), or that such a cause sums among its runs. `spans` has each
// source's settled generations. It takes memory for the delays of all barriers but the longest.
void find_repeats(std::span<const Source> sources, std::span<const Span> spans,
                  const std::function<void(const Culprit&)>& discount);

}  // namespace lastin::query
