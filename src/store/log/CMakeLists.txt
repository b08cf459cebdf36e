lastin_component(log lastin_record lastin_net PkgConfig::sodium Threads::Threads)
