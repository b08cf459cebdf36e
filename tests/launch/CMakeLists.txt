lastin_test(launch lastin_launch Threads::Threads)
