lastin_test(store store_world lastin_store faulty_disk)
