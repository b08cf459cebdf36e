lastin_test(cause lastin_cause test_support)
