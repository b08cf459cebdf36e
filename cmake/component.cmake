# lastin_component(NAME LIBRARY...): the static library lastin_NAME, from this folder's sources.
function(lastin_component name)
  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  add_library(lastin_${name} STATIC ${sources})
  target_include_directories(lastin_${name} PUBLIC ${PROJECT_SOURCE_DIR}/src
                                                   ${PROJECT_SOURCE_DIR}/include)
  target_link_libraries(lastin_${name} PUBLIC ${ARGN})
endfunction()

# lastin_test(NAME LIBRARY...): the GoogleTest program NAME_test, from this folder's sources.
function(lastin_test name)
  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  add_executable(${name}_test ${sources})
  target_link_libraries(${name}_test PRIVATE GTest::gtest_main GTest::gmock ${ARGN})
  add_test(NAME ${name} COMMAND ${name}_test)
  set_tests_properties(${name} PROPERTIES LABELS unit ENVIRONMENT
                                          LASTIN_SANITIZER=${LASTIN_SANITIZER})
endfunction()
