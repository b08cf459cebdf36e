lastin_test(net lastin_net test_support)
