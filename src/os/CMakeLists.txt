lastin_component(os lastin_base)
