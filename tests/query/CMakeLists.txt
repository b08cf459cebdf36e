lastin_test(query lastin_query lastin_service synthetic_night)
target_compile_definitions(query_test PRIVATE FILL_NIGHT="$<TARGET_FILE:fill_night>"
                                              GOLDEN_DIR="${CMAKE_CURRENT_SOURCE_DIR}/golden")
add_dependencies(query_test fill_night lastin_cli)
