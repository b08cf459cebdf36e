lastin_test(store store_world lastin_store faulty_disk test_support RUNS lastin_cli)
target_compile_definitions(store_test PRIVATE LASTIN_PROGRAM="$<TARGET_FILE:lastin_cli>")
