# The parts of the MPI probe that need no MPI library.
lastin_test(probe lastin_timeline test_support)
target_sources(probe_test PRIVATE ${PROJECT_SOURCE_DIR}/src/probe/mpi/known_stacks.cpp)
