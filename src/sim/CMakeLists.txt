lastin_component(sim lastin_replay lastin_launch lastin_tasks Threads::Threads)
