lastin_component(inband lastin_blame)
