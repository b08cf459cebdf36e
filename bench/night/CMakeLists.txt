find_package(CLI11 REQUIRED)

add_library(synthetic_night STATIC synthetic_night.cpp synthetic_solver.cpp)
target_include_directories(synthetic_night PUBLIC .)
target_link_libraries(synthetic_night PUBLIC lastin_record)

add_executable(fill_night fill_night.cpp mpi_night.cpp)
target_link_libraries(fill_night PRIVATE synthetic_night lastin_agent lastin_store CLI11::CLI11)

add_executable(fill_solver fill_solver.cpp)
target_link_libraries(fill_solver PRIVATE synthetic_night lastin_agent lastin_store CLI11::CLI11)

add_executable(fill_stalled fill_stalled.cpp)
target_link_libraries(fill_stalled PRIVATE lastin_mpi_sim lastin_store CLI11::CLI11)

add_executable(codec_sizes codec_sizes.cpp)
target_link_libraries(codec_sizes PRIVATE synthetic_night lastin_store)
