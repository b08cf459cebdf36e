// Records a job whose processes another launcher starts, such as srun or mpirun.
#pragma once

#include <string>
#include <vector>

#include "launch/run_setup.h"

namespace lastin {

struct JobResult {
  Termination ending;
  std::vector<RunInfo> runs;  // Those that its ranks made known with publish_run().
};

// Runs `command` with the LASTIN_ variables set, and `extra` too.
JobResult run_job(RunSetup& setup, const std::vector<std::string>& command, Variables extra = {});

}  // namespace lastin
