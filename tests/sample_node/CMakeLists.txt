add_executable(sample_node sample_node.cpp)
target_link_libraries(sample_node PRIVATE lastin)
