find_package(nlohmann_json REQUIRED)
lastin_component(query lastin_steps lastin_store lastin_net nlohmann_json::nlohmann_json utf8cpp)
file(GLOB_RECURSE parts CONFIGURE_DEPENDS *.cpp)
target_sources(lastin_query PRIVATE ${parts})
set_source_files_properties(steps/step_cache.cpp PROPERTIES
  COMPILE_DEFINITIONS LASTIN_VERSION="${PROJECT_VERSION}")
