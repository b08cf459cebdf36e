// A collector's health in Prometheus's text format. docs/collectors.md lists the metrics.
#pragma once

#include "store/log/protocol.h"

namespace lastin {

// `inspection` is a reply to Inspect, and `strangers` counts connections that had no key.
std::string metrics_text(const Reply& inspection, std::uint64_t strangers);

}  // namespace lastin
