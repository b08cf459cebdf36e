# lastin_component(NAME LIBRARY...): the static library lastin_NAME, from this folder's sources.
function(lastin_component name)
  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  add_library(lastin_${name} STATIC ${sources})
  target_include_directories(lastin_${name} PUBLIC ${PROJECT_SOURCE_DIR}/src
                                                   ${PROJECT_SOURCE_DIR}/include)
  target_link_libraries(lastin_${name} PUBLIC ${ARGN})
endfunction()

# lastin_test(NAME LIBRARY... [SHARDS N]): the GoogleTest program NAME_test, from this folder's
# sources. A slow one is split into N shards, which ctest starts early and side by side.
function(lastin_test name)
  cmake_parse_arguments(arg "" SHARDS "" ${ARGN})
  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  add_executable(${name}_test ${sources})
  target_link_libraries(${name}_test PRIVATE GTest::gtest_main GTest::gmock
                                             ${arg_UNPARSED_ARGUMENTS})
  set(environment LASTIN_SANITIZER=${LASTIN_SANITIZER})
  if(NOT arg_SHARDS)
    add_test(NAME ${name} COMMAND ${name}_test --gtest_brief=1)
    set_tests_properties(${name} PROPERTIES LABELS unit ENVIRONMENT ${environment})
    return()
  endif()
  math(EXPR last "${arg_SHARDS} - 1")
  foreach(shard RANGE ${last})
    add_test(NAME ${name}_${shard} COMMAND ${name}_test --gtest_brief=1)
    set(part GTEST_TOTAL_SHARDS=${arg_SHARDS} GTEST_SHARD_INDEX=${shard})
    set_tests_properties(${name}_${shard} PROPERTIES LABELS unit COST 50
                                                     ENVIRONMENT "${environment};${part}")
  endforeach()
endfunction()
