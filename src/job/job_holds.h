// How a launcher around a job learns that agents or nodes are still there, on its own machine: they
// hold locks on its folder. A hold does nothing if there is no such launcher, or no lock to be had.
#pragma once

#include <filesystem>

#include "base/ids.h"
#include "net/stream.h"
#include "os/fd.h"

namespace lastin {

// For an agent. While the result is open, in any process, the launcher waits a few seconds before
// it stops its collectors.
Fd hold_job_open();
// For a node, until the result is closed. A child that the program forks does not have it.
Fd hold_run(RunId run);

// False if one is still there at `deadline`.
bool await_job_holders(const std::filesystem::path& job_dir, Deadline deadline);
bool await_run_holders(const std::filesystem::path& job_dir, RunId run, Deadline deadline);

}  // namespace lastin
