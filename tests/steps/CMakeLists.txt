lastin_test(steps lastin_steps test_support)
