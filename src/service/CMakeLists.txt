find_package(SQLite3 REQUIRED)

# Applications link only the shipper, and so do without the storage engine.
add_subdirectory(shipper)
lastin_component(service lastin_shipper SQLite::SQLite3)
