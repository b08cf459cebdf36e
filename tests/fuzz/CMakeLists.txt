lastin_test(fuzz lastin_doctor lastin_mpi_sim SHARDS 4)
