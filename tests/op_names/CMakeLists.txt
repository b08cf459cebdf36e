lastin_test(op_names lastin_agent)
