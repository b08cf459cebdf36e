// A collector that a job has started for itself (job/job_collectors.h).
#pragma once

#include "store/collector/daemon.h"

namespace lastin {

// Leaves the caller's family, and serves on the socket at kJobListenerDescriptor until standard
// input has ended and no more records are coming. That pipe's owner, as F_SETOWN sets it, is the
// process that holds its other end. `config.dir` is the job's folder. Standard error
// is the job's, so it says only that its file cannot be written, once. If it dies before the job
// has ended, another takes its place (store/collector/warden.h).
void run_in_job(DaemonConfig config);

}  // namespace lastin
