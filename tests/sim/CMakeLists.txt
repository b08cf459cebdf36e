lastin_test(sim lastin_oracle)
