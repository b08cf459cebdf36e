lastin_test(record lastin_record test_support SIMULATED)
