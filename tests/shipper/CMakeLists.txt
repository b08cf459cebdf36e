# A program of its own, since it replaces operator new.
lastin_test(shipper lastin_query lastin_store RUNS lastin_cli)
target_compile_definitions(shipper_test PRIVATE LASTIN_PROGRAM="$<TARGET_FILE:lastin_cli>")
