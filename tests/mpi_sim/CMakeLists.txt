lastin_component(mpi_sim lastin_agent lastin_sim)
target_include_directories(lastin_mpi_sim PUBLIC ${PROJECT_SOURCE_DIR}/tests)
