# Builds within lastin's tree, or by itself against an installed lastin.
cmake_minimum_required(VERSION 3.25)
project(ocean LANGUAGES CXX)
if(PROJECT_IS_TOP_LEVEL)
  find_package(lastin REQUIRED)
endif()
find_package(CLI11 REQUIRED)

add_executable(ocean ocean.cpp tile.cpp)
target_link_libraries(ocean PRIVATE lastin::lastin CLI11::CLI11)
