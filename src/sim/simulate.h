// `lastin replay --simulate`: a workload in virtual time, recorded into real collectors.
#pragma once

#include <filesystem>
#include <thread>

#include "job/launch/run_setup.h"
#include "replay/outcome.h"

namespace lastin::sim {

struct SimulateOptions {
  Nanos link_ns = 2 * kMicro;
  unsigned threads = std::thread::hardware_concurrency();
};

// `truth_file` may be empty. Throws BadInput before anything is recorded.
ReplayOutcome simulate(const Workload& workload, const RecordingOptions& recording,
                       const SimulateOptions& options, const std::filesystem::path& truth_file);

}  // namespace lastin::sim
