// Which probe an MPI library takes. `lastin doctor` asks too.
#pragma once

namespace lastin::mpi {

// By what each ABI's mpi.h makes a program refer to. Null if it is none that lastin knows.
// `address_of(name)` is that of one of the library's symbols, or zero.
const char* abi_of(auto address_of) {
  int major = 0;
  int minor = 0;
  if (const auto version = address_of("PMPI_Abi_get_version")) {
    reinterpret_cast<int (*)(int*, int*)>(version)(&major, &minor);
  }
  // The standard's drafts, as in Intel MPI 2021.17, say version 1 too but have other constants.
  if (major == 1) return address_of("PMPI_Abi_set_fortran_booleans") ? "mpi-abi" : nullptr;
  if (address_of("ompi_mpi_comm_world")) return "openmpi";
  return address_of("MPIR_Dup_fn") ? "mpich" : nullptr;
}

}  // namespace lastin::mpi
