lastin_test(query lastin_query lastin_mpi_sim test_support lastin_agent lastin_store store_world synthetic_night
            less_evidence_world SHARDS 3 RUNS fill_night fill_solver lastin_cli)
file(MAKE_DIRECTORY ${CMAKE_RUNTIME_OUTPUT_DIRECTORY})
file(CREATE_LINK ${CMAKE_CURRENT_SOURCE_DIR}/golden ${CMAKE_RUNTIME_OUTPUT_DIRECTORY}/golden SYMBOLIC)
