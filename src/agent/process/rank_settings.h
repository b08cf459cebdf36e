// Reads from outside how a host's ranks were built and started.
#pragma once

#include <sys/types.h>

#include <map>

#include "base/ids.h"
#include "record/host_settings.h"

namespace lastin::agent {

// Libraries and variables are those of each program's lowest rank. What cannot be read is left out.
HostSettings settings_of_ranks(const std::map<NodeId, pid_t>& processes);

}  // namespace lastin::agent
