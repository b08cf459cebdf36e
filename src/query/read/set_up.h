// What a run saved of itself before its first totals.
#pragma once

#include "record/totals.h"
#include "store/reader/reader.h"

namespace lastin::query {

// From the run's launch to its start(), from which records count their times. Empty if the store
// does not say. Throws Unsure if it may.
std::optional<Nanos> set_up_ns(Reader& reader, const RunInfo& run);

// Empty as far as it is not known.
RunOwner owner_of(Reader& reader, const RunInfo& run);

}  // namespace lastin::query
