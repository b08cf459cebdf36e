find_package(nlohmann_json REQUIRED)

lastin_component(oracle lastin_sim nlohmann_json::nlohmann_json)
target_include_directories(lastin_oracle PUBLIC ${PROJECT_SOURCE_DIR}/tests)
