find_package(CLI11 REQUIRED)

file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(lastin_cli ${sources})
set_target_properties(lastin_cli PROPERTIES OUTPUT_NAME lastin)
target_compile_definitions(lastin_cli PRIVATE LASTIN_VERSION="${PROJECT_VERSION}"
                                              LASTIN_LIBDIR="${CMAKE_INSTALL_LIBDIR}")
target_link_libraries(lastin_cli PRIVATE
  CLI11::CLI11
  lastin_launch
  lastin_net
  lastin_query
  lastin_record
  lastin_serve
  lastin_service
  lastin_sim
  lastin_replay
)
