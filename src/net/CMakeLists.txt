lastin_component(net lastin_tree PkgConfig::sodium)
