lastin_test(sim lastin_oracle SHARDS 11 SIMULATED)
