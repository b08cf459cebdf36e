lastin_test(inband lastin_inband test_support)
