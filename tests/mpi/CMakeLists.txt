# The programs/ are built by the end-to-end tests, with each MPI library's own compilers.

# Never built: this tells clang-tidy and editors how to read the C programs.
if(TARGET mpi::ompi-c)
  add_library(mpi_programs OBJECT EXCLUDE_FROM_ALL programs/delays.c programs/edges.c
                                                   programs/meeting.c programs/states.c
                                                   programs/undisturbed.c programs/deep_calls.c
                                                   programs/accounts.c programs/stalls.c programs/waits.c
                                                   ${PROJECT_SOURCE_DIR}/bench/mpi/cg.c
                                                   ${PROJECT_SOURCE_DIR}/bench/mpi/witness.c)
  target_link_libraries(mpi_programs PRIVATE mpi::ompi-c lastin-regions)
  target_compile_definitions(mpi_programs PRIVATE _GNU_SOURCE)
  set_target_properties(mpi_programs PROPERTIES UNITY_BUILD OFF)
endif()

# For tests/e2e/test_python_frames.py. Python has no sanitizer.
add_library(frame_reader MODULE frame_reader.cpp
                                ${PROJECT_SOURCE_DIR}/src/probe/mpi/python_frames.cpp)
target_include_directories(frame_reader PRIVATE ${PROJECT_SOURCE_DIR}/src)
target_compile_options(frame_reader PRIVATE -fno-sanitize=all)
target_link_options(frame_reader PRIVATE -fno-sanitize=all)
target_link_libraries(frame_reader PRIVATE ${CMAKE_DL_LIBS})
