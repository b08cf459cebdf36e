// How much a run's steps differ among themselves, which a change must exceed to mean much.
#pragma once

#include "query/read/source.h"

namespace lastin::query {

// The standard deviation of their lengths without their pauses, as the median absolute deviation of
// a sample from all over the span gives it. Nothing if fewer than three are saved.
std::optional<Nanos> step_spread_ns(const Source& source, Span settled);

}  // namespace lastin::query
