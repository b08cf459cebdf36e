lastin_component(sim lastin_replay lastin_launch lastin_runtime Threads::Threads)
