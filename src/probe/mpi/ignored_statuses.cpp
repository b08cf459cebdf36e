#include "probe/mpi/ignored_statuses.h"

#include "probe/mpi/library_version.h"

namespace lastin::mpi {

#ifdef OPEN_MPI
namespace {

// What comes before the status depends on how the library was built. The null request has an empty
// one, and before that only pointers, counts and its kind.
std::optional<std::size_t> find_status_offset() {
  constexpr std::size_t kNullRequestBytes = 256;
  constexpr std::array<int, 3> kEmpty{MPI_ANY_SOURCE, MPI_ANY_TAG, MPI_SUCCESS};
  const auto* const null = reinterpret_cast<const char*>(MPI_REQUEST_NULL);
  for (std::size_t at = 0; at + sizeof(MPI_Status) <= kNullRequestBytes;
       at += alignof(MPI_Status)) {
    if (std::memcmp(null + at, kEmpty.data(), sizeof(kEmpty)) == 0) return at;
  }
  return std::nullopt;
}

}  // namespace

// A handle points at its request. A freed one goes back to a pool, which keeps its memory until
// MPI_Finalize, and its status until the next receive.
const MPI_Status* status_in(std::uint64_t handle) {
  static constinit std::optional<std::size_t> offset;  // Guarded by lock_calls().
  if (!offset) offset = find_status_offset();
  return offset ? reinterpret_cast<const MPI_Status*>(handle + *offset) : nullptr;
}
#else
const MPI_Status* status_in(std::uint64_t /*handle*/) { return nullptr; }
#endif

// MPICH stops at the first request that has failed. Since 4.2 it frees the later ones all the same,
// unless it has statuses in which to call them pending.
void free_as_if_ignored(std::span<MPI_Request> requests, const MPI_Status* statuses) {
  for (std::size_t i = 0; i < requests.size(); ++i) {
    if (requests[i] == MPI_REQUEST_NULL || statuses[i].MPI_ERROR != MPI_ERR_PENDING) continue;
    const bool is_single_use = [&] {
      const Lock lock = lock_calls();
      const Pending* const request = pending.find(bits_of(requests[i]));
      return request != nullptr && !request->persistent;
    }();
    if (is_single_use && mpich_version() >= std::pair(4L, 2L)) PMPI_Request_free(&requests[i]);
  }
}

}  // namespace lastin::mpi
