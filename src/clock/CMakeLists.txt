lastin_component(clock lastin_record)
