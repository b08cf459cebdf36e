lastin_test(roll_call lastin_base Threads::Threads)
target_sources(roll_call_test PRIVATE ${PROJECT_SOURCE_DIR}/src/probe/mpi/folder_roll_call.cpp)
