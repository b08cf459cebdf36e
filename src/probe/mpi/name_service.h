// The names that ranks can leave for each other with their mpirun, each with a yes or a no.
//
// To MPI a missing name is an error, so asking it means changing the error handlers of the world
// and of self. Under MPICH they cannot be put back, since one that was never set follows the
// world's. So Hydra is asked directly, in version 1 of the PMI wire protocol.
#pragma once

#include <mpi.h>

#include <array>
#include <cstdint>
#include <utility>

#include "job/launchers.h"

namespace lastin::mpi {

class NameService {
 public:
  // Of kOpenMpi or kHydra. No other thread may use MPI while it lives.
  NameService(const Launcher* launcher, std::uint64_t job);
  ~NameService();
  NameService(const NameService&) = delete;
  NameService& operator=(const NameService&) = delete;

  // False too if the name is taken.
  bool publish(const char* what, int rank, bool answer = true) const;  // NOLINT(*-use-nodiscard)
  // Only under Hydra. Open MPI's names go with their job.
  void withdraw(const char* what, int rank) const;
  // False too if it is not published in time.
  [[nodiscard]] bool await(const char* what, int rank, int limit_ms) const;

 private:
  [[nodiscard]] std::array<char, 64> name(const char* what, int rank) const;

  bool hydra_;
  std::uint64_t job_;
  MPI_Info within_job_{};
  std::array<std::pair<MPI_Comm, MPI_Errhandler>, 2> saved_{
      {{MPI_COMM_WORLD, {}}, {MPI_COMM_SELF, {}}}};
};

}  // namespace lastin::mpi
