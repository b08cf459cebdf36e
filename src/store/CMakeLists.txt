lastin_component(store lastin_record PkgConfig::sodium)
