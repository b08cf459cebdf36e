lastin_test(serve lastin_serve)
