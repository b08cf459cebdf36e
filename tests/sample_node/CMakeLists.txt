add_executable(sample_node sample_node.cpp)
target_link_libraries(sample_node PRIVATE lastin)
add_executable(many_barriers many_barriers.cpp)
target_link_libraries(many_barriers PRIVATE lastin)
