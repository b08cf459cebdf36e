lastin_test(fuzz lastin_runtime)
