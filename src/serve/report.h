// The viewer's page as one file, which holds the answers that it would ask a server for.
#pragma once

#include <string>

#include "query/read/source.h"

namespace lastin::serve {

// Mail makes an attachment a third larger, and is often limited to 10 MB.
inline constexpr std::size_t kMaxReportBytes = 7'000'000;

// The views of the whole barrier, then its steps from the worst on, as many as fit. `nodes` is as
// for profile().
// Throws Unsure rather than leave out what the collectors may hold.
std::string report_html(const query::Source& source, const std::optional<NodeSet>& nodes = {},
                        std::size_t most_bytes = kMaxReportBytes);

}  // namespace lastin::serve
