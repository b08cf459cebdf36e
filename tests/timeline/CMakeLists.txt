lastin_test(timeline lastin_timeline test_support Threads::Threads)
