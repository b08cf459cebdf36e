# A program of its own, since it replaces operator new.
lastin_test(tracer_cost lastin_inband test_support)
