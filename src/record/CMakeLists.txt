lastin_component(record lastin_base PkgConfig::zstd)
