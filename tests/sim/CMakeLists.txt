lastin_test(sim lastin_oracle lastin_capi SHARDS 11 SIMULATED)
