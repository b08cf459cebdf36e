find_package(CLI11 REQUIRED)

foreach(name IN ITEMS rules scale sweep)
  add_executable(sim_${name} ${name}.cpp)
  target_link_libraries(sim_${name} PRIVATE lastin_oracle CLI11::CLI11)
endforeach()
