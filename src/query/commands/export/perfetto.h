// A window of generations as a trace in the JSON format that Perfetto's UI opens.
#pragma once

#include "query/read/source.h"

namespace lastin::query {

// Perfetto holds a trace in a browser's memory.
inline constexpr std::uint64_t kMaxTraceGenerations = 100'000;

// A track of generations, and a track for each node with the ops of each generation's first chain,
// joined by flow arrows. Throws Unsure as list() does, after a whole trace of what is sure.
void export_perfetto(const Source& source, Range range, const Write& write);

}  // namespace lastin::query
