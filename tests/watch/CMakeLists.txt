# The test stands in for the watchdog and the sampler, which make the system calls.
lastin_test(watch lastin_timeline test_support)
target_sources(watch_test PRIVATE ${PROJECT_SOURCE_DIR}/src/probe/watch/deadline.cpp)
