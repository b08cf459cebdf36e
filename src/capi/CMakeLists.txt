lastin_component(capi lastin_runtime)
