lastin_test(serve lastin_serve)
target_compile_definitions(serve_test PRIVATE FILL_SOLVER="$<TARGET_FILE:fill_solver>")
add_dependencies(serve_test fill_solver lastin_cli)
