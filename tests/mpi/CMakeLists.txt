# The programs/ are built by the end-to-end tests, with each MPI library's own compilers.
if(TARGET lastin_mpi)
  lastin_test(mpi lastin_mpi)
endif()
