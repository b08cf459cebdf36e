lastin_component(runtime lastin_chain lastin_net $<TARGET_NAME_IF_EXISTS:lastin_shipper> Threads::Threads)

# What applications link.
add_library(lastin SHARED api.cpp)
target_include_directories(lastin PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>)
target_link_libraries(lastin PRIVATE lastin_runtime)
