lastin_test(net lastin_job test_support)
