lastin_component(writer lastin_log)
