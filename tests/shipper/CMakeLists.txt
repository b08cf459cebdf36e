# A program of its own, since it replaces operator new.
lastin_test(shipper lastin_query lastin_store)
target_compile_definitions(shipper_test PRIVATE LASTIN_PROGRAM="$<TARGET_FILE:lastin_cli>")
add_dependencies(shipper_test lastin_cli)
