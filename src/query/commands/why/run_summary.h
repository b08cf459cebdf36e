// The few lines with which a run ends.
#pragma once

#include "query/read/source.h"

namespace lastin::query {

// Writes them one by one: where the time went, the worst culprit, the slowest step, and the command
// that says more, which gets `flags` to find the run by.
void write_run_summary(Reader& reader, std::string_view run, std::string_view flags,
                       const Write& write);

}  // namespace lastin::query
