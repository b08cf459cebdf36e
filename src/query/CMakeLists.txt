find_package(nlohmann_json REQUIRED)
lastin_component(query lastin_steps lastin_store lastin_net nlohmann_json::nlohmann_json utf8cpp)
set_source_files_properties(step_cache.cpp PROPERTIES
  COMPILE_DEFINITIONS LASTIN_VERSION="${PROJECT_VERSION}")
