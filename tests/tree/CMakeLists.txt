lastin_test(tree lastin_tree test_support)
