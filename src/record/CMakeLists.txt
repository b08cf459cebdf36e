lastin_component(record fmt::fmt PkgConfig::zstd)
