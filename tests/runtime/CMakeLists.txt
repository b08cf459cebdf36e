lastin_test(runtime lastin_runtime)
