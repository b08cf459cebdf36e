lastin_test(launch lastin_net Threads::Threads)
