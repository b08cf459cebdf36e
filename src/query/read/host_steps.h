// In how many generations each host was a cause. Summaries count only by node, and several of a
// host's nodes can be causes of one generation.
#pragma once

#include <map>

#include "query/read/source.h"

namespace lastin::query {

// By the names that Source::host_of() gives.
std::map<std::string_view, std::uint64_t> steps_by_host(const Source& source, Span settled);

}  // namespace lastin::query
