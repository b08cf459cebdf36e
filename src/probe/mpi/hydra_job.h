// Hydra gives its ranks no name for their job, though several jobs can share a name server.
#pragma once

#include <sys/types.h>

#include <cstdint>

namespace lastin::mpi {

// The socket on which the launcher serves this rank, or -1.
int pmi_socket();

// A number for this job's mpiexec, which no other that is running shares. Zero if the process that
// serves this rank cannot be seen, or does not say.
std::uint64_t hydra_job();

// The process of MPICH's Hydra that serves this rank, or zero.
pid_t mpichs_proxy();

// For a process that outlives this rank. While a rank's own standard error is open, Hydra's proxy
// counts the ranks that it has killed as failed, and their signal replaces the job's exit status.
// Returns -1 without a proxy, or if either is no pipe.
int open_proxys_standard_error(pid_t proxy);

}  // namespace lastin::mpi
