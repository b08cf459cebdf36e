// A task runtime's transfers between ranks. Each is a message, which is posted by the thread that
// makes it ready and awaited by the carrier. Nothing rides on the real messages.
#pragma once

#include "probe/mpi/tasks.h"

namespace lastin::mpi::tasks {

struct Transfer {
  std::uintptr_t data;  // The runtime's handle.
  Post message;
};

// For a transfer that is being submitted. Both ends count the messages that have a tag, which tells
// those apart.
Post next_message(Action action, MPI_Comm comm, int peer, std::uint64_t tag);
// On the thread that has made it ready.
void transfer_is_ready(const Transfer& transfer);
// The transfers of that data are over, and the calling thread is about to release what waited for
// them. `bytes_of` is called only if there were any.
void transfers_ended(std::uintptr_t data, std::uint64_t (*bytes_of)(std::uintptr_t data));
// At each of the carrier's MPI calls. It makes those all the time while any transfer is ready, so a
// gap between two is an absence, and no fault of a link's.
void carrier_runs();
// After any thread's unrecorded call that can wait for another rank, which is no absence.
void carrier_may_have_waited();

}  // namespace lastin::mpi::tasks
