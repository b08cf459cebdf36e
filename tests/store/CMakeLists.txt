lastin_test(store store_world lastin_store faulty_disk)
target_compile_definitions(store_test PRIVATE LASTIN_PROGRAM="$<TARGET_FILE:lastin_cli>")
add_dependencies(store_test lastin_cli)
