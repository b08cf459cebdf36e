find_package(nlohmann_json REQUIRED)
find_package(utf8cpp REQUIRED)
lastin_component(query lastin_store nlohmann_json::nlohmann_json utf8cpp)
