# Never built: the end-to-end tests do that with each MPI library's own compilers. This tells
# clang-tidy and editors how to read the C programs.
if(TARGET mpi::ompi-c)
  file(GLOB sources CONFIGURE_DEPENDS *.c)
  add_library(mpi_neighbours OBJECT EXCLUDE_FROM_ALL ${sources})
  target_compile_definitions(mpi_neighbours PRIVATE _GNU_SOURCE)
  target_link_libraries(mpi_neighbours PRIVATE mpi::ompi-c)
  set_target_properties(mpi_neighbours PROPERTIES UNITY_BUILD OFF)
endif()
