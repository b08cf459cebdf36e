# A program of its own, since it replaces operator new.
lastin_test(shipper lastin_query lastin_store test_support RUNS lastin_cli)
