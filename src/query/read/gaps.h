// The ranges of a log that were dropped, found through its summaries and without a scan.
#pragma once

#include "query/read/source.h"

namespace lastin::query {

struct Gap {
  Span span;
  std::string reason;
};

// The first so many, in order. Neighbours with the same reason are one. Throws Unsure.
std::vector<Gap> find_gaps(Reader& reader, const Progress& progress, std::size_t most);

}  // namespace lastin::query
