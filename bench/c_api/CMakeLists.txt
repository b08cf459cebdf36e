find_package(benchmark REQUIRED)
add_executable(c_api_cost c_api_cost.cpp)
target_link_libraries(c_api_cost PRIVATE lastin benchmark::benchmark)
