// Declares the calls of MPI 4.0 and 4.1 for a header that lacks them. Releases share an ABI, so a
// probe built from an older header must wrap a newer library's calls. Only the types are used.
#pragma once

#include <mpi.h>

#include <type_traits>

#if MPI_VERSION < 4 && !(defined(OMPI_MAJOR_VERSION) && OMPI_MAJOR_VERSION >= 5)
using MPI_Session = void*;

namespace lastin::mpi {
template <class... Args>
auto made_persistent(int (*)(Args...)) -> int (*)(Args..., MPI_Info, MPI_Request*);
}  // namespace lastin::mpi

#define PERSISTENT(name) \
  std::remove_pointer_t<decltype(lastin::mpi::made_persistent(PMPI_##name))> PMPI_##name##_init

extern "C" {
PERSISTENT(Barrier);
PERSISTENT(Allreduce);
PERSISTENT(Allgather);
PERSISTENT(Allgatherv);
PERSISTENT(Alltoall);
PERSISTENT(Alltoallv);
PERSISTENT(Alltoallw);
PERSISTENT(Reduce_scatter);
PERSISTENT(Reduce_scatter_block);
PERSISTENT(Bcast);
PERSISTENT(Scatter);
PERSISTENT(Scatterv);
PERSISTENT(Reduce);
PERSISTENT(Gather);
PERSISTENT(Gatherv);
PERSISTENT(Scan);
PERSISTENT(Exscan);
PERSISTENT(Neighbor_allgather);
PERSISTENT(Neighbor_allgatherv);
PERSISTENT(Neighbor_alltoall);
PERSISTENT(Neighbor_alltoallv);
PERSISTENT(Neighbor_alltoallw);

int PMPI_Isendrecv(const void*, int, MPI_Datatype, int, int, void*, int, MPI_Datatype, int, int,
                   MPI_Comm, MPI_Request*);
int PMPI_Isendrecv_replace(void*, int, MPI_Datatype, int, int, int, int, MPI_Comm, MPI_Request*);
int PMPI_Psend_init(const void*, int, MPI_Count, MPI_Datatype, int, int, MPI_Comm, MPI_Info,
                    MPI_Request*);
int PMPI_Precv_init(void*, int, MPI_Count, MPI_Datatype, int, int, MPI_Comm, MPI_Info,
                    MPI_Request*);
int PMPI_Pready(int, MPI_Request);
int PMPI_Pready_range(int, int, MPI_Request);
int PMPI_Pready_list(int, int*, MPI_Request);
int PMPI_Parrived(MPI_Request, int, int*);
int PMPI_Comm_idup_with_info(MPI_Comm, MPI_Info, MPI_Comm*, MPI_Request*);
int PMPI_Comm_create_from_group(MPI_Group, const char*, MPI_Info, MPI_Errhandler, MPI_Comm*);
int PMPI_Intercomm_create_from_groups(MPI_Group, int, MPI_Group, int, const char*, MPI_Info,
                                      MPI_Errhandler, MPI_Comm*);
int PMPI_Session_finalize(MPI_Session*);
}
#undef PERSISTENT
#endif

#if 10 * MPI_VERSION + MPI_SUBVERSION < 41
extern "C" {
int PMPI_Comm_detach_buffer(MPI_Comm, void*, int*);
int PMPI_Comm_detach_buffer_c(MPI_Comm, void*, MPI_Count*);
int PMPI_Session_detach_buffer(MPI_Session, void*, int*);
int PMPI_Session_detach_buffer_c(MPI_Session, void*, MPI_Count*);
int PMPI_Buffer_flush();
int PMPI_Comm_flush_buffer(MPI_Comm);
int PMPI_Session_flush_buffer(MPI_Session);
int PMPI_Buffer_iflush(MPI_Request*);
int PMPI_Comm_iflush_buffer(MPI_Comm, MPI_Request*);
int PMPI_Session_iflush_buffer(MPI_Session, MPI_Request*);
int PMPI_Request_get_status_all(int, const MPI_Request*, int*, MPI_Status*);
int PMPI_Request_get_status_any(int, const MPI_Request*, int*, int*, MPI_Status*);
int PMPI_Request_get_status_some(int, const MPI_Request*, int*, int*, MPI_Status*);
}
#endif

// No standard has these yet, and the libraries' names for them begin with MPIX_.
extern "C" {
int PMPI_Comm_agree(MPI_Comm, int*);
int PMPI_Comm_iagree(MPI_Comm, int*, MPI_Request*);
int PMPI_Comm_shrink(MPI_Comm, MPI_Comm*);
}
