lastin_test(fuzz lastin_capi lastin_doctor lastin_mpi_sim lastin_oracle SHARDS 4 SIMULATED)
