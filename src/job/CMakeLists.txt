lastin_component(job lastin_inband lastin_net lastin_writer Threads::Threads)
# Applications do not link the launcher.
add_subdirectory(launch)
