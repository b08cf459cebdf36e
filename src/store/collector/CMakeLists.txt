find_package(SQLite3 REQUIRED)

lastin_component(collector lastin_writer SQLite::SQLite3)
