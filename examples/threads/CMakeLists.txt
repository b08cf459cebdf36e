add_executable(threads_example threads.c)
target_link_libraries(threads_example PRIVATE lastin Threads::Threads)
set_target_properties(threads_example PROPERTIES C_STANDARD 11)
