lastin_test(runtime lastin_tasks test_support)
