find_package(CLI11 REQUIRED)
find_package(nlohmann_json REQUIRED)

add_library(store_world STATIC network.cpp cluster.cpp faults.cpp history.cpp scenario.cpp)
target_include_directories(store_world PUBLIC .)
target_link_libraries(store_world PUBLIC lastin_store nlohmann_json::nlohmann_json)

add_executable(store_sim main.cpp)
target_link_libraries(store_sim PRIVATE store_world CLI11::CLI11 Threads::Threads)
if(LASTIN_SANITIZER)
  set(seeds 12)
else()
  set(seeds 200)
endif()
lastin_queue(store_sim COMMAND $<TARGET_FILE:store_sim> --seeds ${seeds} KIND unit CORES 1
             SIMULATED)
# None of those leaves an entry ruined for good.
lastin_queue(store_sim_ruins COMMAND $<TARGET_FILE:store_sim> --first 548 KIND unit CORES 1
             SIMULATED)
