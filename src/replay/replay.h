// Replays a workload on real processes, one for each node.
#pragma once

#include <filesystem>

#include "job/launch/placement.h"
#include "job/launch/run_setup.h"
#include "replay/outcome.h"
#include "replay/workload.h"

namespace lastin {

// Either path may be empty. On a host other than the first, the outcome covers only part of the
// run. Throws BadInput before any node starts.
ReplayOutcome replay(const Workload& workload, const RecordingOptions& recording,
                     const PlacementOptions& placement, const std::filesystem::path& truth_file,
                     const std::filesystem::path& log_folder);

}  // namespace lastin
