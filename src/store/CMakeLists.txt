# Each part includes only those before it. Applications link only the writer, and so do without the
# storage engine.
add_subdirectory(log)
add_subdirectory(writer)
add_subdirectory(collector)
add_subdirectory(reader)
add_library(lastin_store ALIAS lastin_reader)
