# Each is a node of a run, so tests/e2e/test_c_api.py starts them.
add_executable(capi_contract contract.cpp)
target_link_libraries(capi_contract PRIVATE lastin GTest::gtest_main GTest::gmock)
add_executable(capi_lazy_nodes lazy_nodes.cpp)
target_link_libraries(capi_lazy_nodes PRIVATE lastin)
add_executable(capi_shared_queue shared_queue.cpp)
target_link_libraries(capi_shared_queue PRIVATE lastin)
