lastin_test(launch lastin_launch Threads::Threads)

# A node of a run, which tests/e2e/test_signals.py and test_hosts.py start.
add_executable(signalled_node programs/signalled_node.cpp)
target_link_libraries(signalled_node PRIVATE lastin)

# For tests/e2e/test_mpi_stages.py. A sanitizer would make the very calls that it intercepts.
add_executable(faults_at_calls programs/faults_at_calls.cpp)
target_compile_options(faults_at_calls PRIVATE -fno-sanitize=all)
target_link_options(faults_at_calls PRIVATE -fno-sanitize=all)
target_link_libraries(faults_at_calls PRIVATE Threads::Threads)
