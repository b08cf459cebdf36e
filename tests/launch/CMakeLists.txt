lastin_test(launch lastin_launch Threads::Threads)

# A node of a run, which tests/e2e/test_signals.py and test_hosts.py start.
add_executable(signalled_node programs/signalled_node.cpp)
target_link_libraries(signalled_node PRIVATE lastin)
