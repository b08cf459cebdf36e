lastin_test(fuzz lastin_runtime SHARDS 3)
