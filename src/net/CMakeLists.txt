lastin_component(net lastin_record PkgConfig::sodium)
