lastin_component(shipper lastin_store lastin_net Threads::Threads)
