lastin_component(steps lastin_blame)
