lastin_test(chain lastin_chain test_support)
