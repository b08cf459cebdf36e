lastin_component(clock lastin_base)
