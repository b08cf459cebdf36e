lastin_test(serve lastin_serve RUNS fill_solver lastin_cli)
target_compile_definitions(serve_test PRIVATE FILL_SOLVER="$<TARGET_FILE:fill_solver>"
                                              BOOST_ASIO_DISABLE_FENCED_BLOCK)
