find_package(RapidJSON REQUIRED)

lastin_component(replay lastin_launch lastin_tasks)
