lastin_test(clock lastin_clock test_support)
