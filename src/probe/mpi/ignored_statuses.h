// Whom a request for any source matched, if the program does not ask for its status. Libraries
// treat a failed request differently once they are given statuses, so they get none if that can be
// helped.
#pragma once

#include <span>

#include "probe/mpi/posts.h"

namespace lastin::mpi {

#ifdef OPEN_MPI
inline constexpr bool kRequestsShowStatuses = true;
#else
inline constexpr bool kRequestsShowStatuses = false;
#endif

// That of a receive which a call has just completed, under lock_calls(). Null if the library's
// requests do not show it.
const MPI_Status* status_in(std::uint64_t handle);

// Under lock_calls().
inline bool holds_a_wildcard(std::span<const std::uint64_t> handles) {
  return std::ranges::any_of(handles, [](std::uint64_t handle) {
    const Pending* const request = pending.find(handle);
    return request != nullptr && !request->is_message && request->other.status_names_sender();
  });
}

// After an MPI_Waitall that was given the probe's statuses: leaves the requests as it would have
// without.
void free_as_if_ignored(std::span<MPI_Request> requests, const MPI_Status* statuses);

}  // namespace lastin::mpi
