lastin_test(blame lastin_blame test_support)
