# The programs of tests/e2e/known/. With CONTROL, or an argument that says so, a program leaves out
# what triggers its bug.
if(LASTIN_SANITIZER)
  return()
endif()

file(GLOB programs CONFIGURE_DEPENDS runtime/*)
foreach(program IN LISTS programs)
  cmake_path(GET program STEM name)
  add_executable(${name} ${program})
  target_link_libraries(${name} PRIVATE lastin Threads::Threads)
endforeach()

# Never built: the tests compile these with mpicc. This tells clang-tidy how to read them.
if(TARGET mpi::ompi-c)
  file(GLOB programs CONFIGURE_DEPENDS mpi/*.c)
  add_library(known_mpi_programs OBJECT EXCLUDE_FROM_ALL ${programs})
  target_link_libraries(known_mpi_programs PRIVATE mpi::ompi-c lastin-regions)
  target_compile_definitions(known_mpi_programs PRIVATE _GNU_SOURCE CONTROL=0 OCEAN=1)
  set_target_properties(known_mpi_programs PROPERTIES UNITY_BUILD OFF)
endif()
