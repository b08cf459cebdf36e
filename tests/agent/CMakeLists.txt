lastin_test(agent lastin_mpi_sim test_support SHARDS 4 SIMULATED)
