// The generations that some steps are made of, cut off where those begin and end. A program may
// mark its steps anywhere between two collectives, so a generation can lie in several.
#pragma once

#include "query/totals/windows.h"

namespace lastin::query {

// The parts of one generation in adjacent ranges add up to it.
struct GenerationPart {
  Record record;    // With the time, the causes and the links of that part, and a number in `span`.
  Generation of{};  // Its own number.
  bool counts = false;          // That is one of the span's.
  std::optional<Link> unended;  // A run that ends after it, and is counted there.
};

struct ExactStretch {
  Source source;
  Span span;  // The generations that lie mostly in it.
  Period period;
  Span whole = span;    // Those of them that are not cut,
  Span touched = span;  // and all that have a part.
  std::vector<GenerationPart> parts;
  std::vector<GenerationPart> outside;  // The rest of those.
};

// As stretches_of(), so there is at least one.
std::vector<ExactStretch> exact_stretches(const Source& source, Span settled);

}  // namespace lastin::query
