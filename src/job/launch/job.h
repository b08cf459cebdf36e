// Records a job whose processes another launcher starts, such as srun or mpirun.
#pragma once

#include <string>
#include <vector>

#include "job/launch/run_setup.h"

namespace lastin {

struct JobResult {
  Termination ending;
  std::optional<RunInfo> last_run;  // Of those that its ranks made known with publish_run().
  bool store_answered = true;
  bool folder_answered = true;  // If not, it is not known whether there was a run.
};

// How the job's processes find each other. Ranks of the runtime cannot run at all without a shared
// folder, so theirs does not depend on the store's being one.
enum class Meeting : std::uint8_t { in_leftover_dir, through_mpi };

// Runs `command` with the LASTIN_ variables set, and `extra` too.
JobResult run_job(RunSetup& setup, Meeting meeting, const std::vector<std::string>& command,
                  Variables extra = {});

}  // namespace lastin
