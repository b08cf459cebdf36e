lastin_component(tree lastin_clock)
