// Replays a workload on real processes, one for each node.
#pragma once

#include <filesystem>

#include "launch/placement.h"
#include "launch/run_setup.h"
#include "replay/outcome.h"
#include "replay/workload.h"

namespace lastin {

// `truth_file` may be empty. On a host other than the first, the outcome covers only part of the
// run. Throws BadInput before any node starts.
ReplayOutcome replay(const Workload& workload, const RecordingOptions& recording,
                     const PlacementOptions& placement, const std::filesystem::path& truth_file);

}  // namespace lastin
