// Keeps MPICH 4.0 and 4.1 over UCX from hanging in MPI_Finalize. A rank there flushes its
// connections, and then waits for the others at its launcher, deaf to the network. Over TCP a flush
// needs the peer's answer, which a rank that is already waiting never gives. Whether that happens
// turns on the job's last messages and their timing, and those are lastin's.
#pragma once

namespace lastin::mpi {

// Call it inside MPI_Finalize, just before the library parts from its peers. From then on it
// answers them while it waits for its launcher. A library without UCX is left as it is.
void answer_peers_while_parting();

}  // namespace lastin::mpi
