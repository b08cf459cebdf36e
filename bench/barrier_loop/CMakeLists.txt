find_package(CLI11 REQUIRED)
add_executable(barrier_loop barrier_loop.cpp)
target_link_libraries(barrier_loop PRIVATE lastin::lastin CLI11::CLI11 fmt::fmt)

pkg_check_modules(open_mpi IMPORTED_TARGET ompi-c)
if(open_mpi_FOUND)
  add_executable(mpi_barrier_loop mpi_barrier_loop.c)
  target_link_libraries(mpi_barrier_loop PRIVATE PkgConfig::open_mpi)
endif()
