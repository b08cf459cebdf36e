lastin_test(store store_world lastin_store faulty_disk test_support RUNS lastin_cli)
