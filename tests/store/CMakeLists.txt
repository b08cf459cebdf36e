lastin_test(store store_world lastin_service)
