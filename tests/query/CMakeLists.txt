lastin_test(query lastin_query lastin_mpi_sim test_support lastin_agent lastin_store store_world synthetic_night
            less_evidence_world SHARDS 3 RUNS fill_night fill_solver lastin_cli)
target_compile_definitions(query_test PRIVATE FILL_NIGHT="$<TARGET_FILE:fill_night>"
                                              FILL_SOLVER="$<TARGET_FILE:fill_solver>"
                                              GOLDEN_DIR="${CMAKE_CURRENT_SOURCE_DIR}/golden")
