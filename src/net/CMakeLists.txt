find_package(utf8cpp REQUIRED)
lastin_component(net lastin_tree PkgConfig::sodium utf8cpp)
