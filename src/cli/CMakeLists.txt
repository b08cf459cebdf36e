find_package(CLI11 REQUIRED)

# What the doctor's ranks tell each other, apart so that it can be fuzzed.
add_library(lastin_doctor STATIC
  doctor/entry.cpp doctor/link_test.cpp doctor/meeting.cpp doctor/report.cpp)
target_link_libraries(lastin_doctor PUBLIC lastin_job lastin_query)

file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(lastin_cli ${sources} doctor/findings.cpp ../os/program/usual_stack.cpp)
set_target_properties(lastin_cli PROPERTIES OUTPUT_NAME lastin)
target_compile_definitions(lastin_cli PRIVATE LASTIN_VERSION="${PROJECT_VERSION}"
                                              LASTIN_LIBDIR="${CMAKE_INSTALL_LIBDIR}")
target_link_libraries(lastin_cli PRIVATE
  ${CMAKE_DL_LIBS}
  CLI11::CLI11
  lastin_doctor
  lastin_hot_code
  lastin_launch
  lastin_net
  lastin_query
  lastin_record
  lastin_serve
  lastin_store
  lastin_sim
  lastin_replay
)
