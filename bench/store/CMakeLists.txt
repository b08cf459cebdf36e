find_package(CLI11 REQUIRED)
find_package(nlohmann_json REQUIRED)

add_executable(store_load load.cpp traffic.cpp watch.cpp)
target_link_libraries(store_load PRIVATE synthetic_night lastin_store CLI11::CLI11
                                         nlohmann_json::nlohmann_json)
