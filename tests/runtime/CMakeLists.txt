lastin_test(runtime lastin_capi lastin_oracle test_support)

# A node of a run, which tests/e2e/test_full_size.py starts.
add_executable(placed_ends programs/placed_ends.cpp)
target_link_libraries(placed_ends PRIVATE lastin)

# Another, for tests/e2e/test_runtime_edges.py.
add_executable(brief_threads programs/brief_threads.cpp)
target_link_libraries(brief_threads PRIVATE lastin Threads::Threads)
