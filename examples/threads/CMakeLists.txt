# Builds within lastin's tree, or by itself against an installed lastin.
cmake_minimum_required(VERSION 3.25)
project(threads LANGUAGES C)
if(PROJECT_IS_TOP_LEVEL)
  find_package(lastin REQUIRED)
endif()
find_package(Threads REQUIRED)

add_executable(threads_example threads.c)
target_link_libraries(threads_example PRIVATE lastin::lastin Threads::Threads)
