# Within lastin's tree, for the demo. By itself it needs only mpicc.
if(TARGET mpi::ompi-c)
  add_executable(channel channel.c)
  target_link_libraries(channel PRIVATE mpi::ompi-c)
  # A sanitizer would only report on the MPI library.
  target_compile_options(channel PRIVATE -g -fno-sanitize=all)
  target_link_options(channel PRIVATE -fno-sanitize=all)
endif()
