# How tests enter ctest's queue. scripts/run-tests.sh puts several builds' tests into one queue, so
# each test belongs to a suite, which is its label and, but for `release`, the start of its name.
# A test that is no part of the gate keeps that name, but has the label `second` instead.
#
# The queue has three phases: the untimed tests, those that need the machine ALONE, and the TIMED.

if(NOT LASTIN_SANITIZER)
  set(lastin_suite release)
elseif(LASTIN_SANITIZER STREQUAL thread)
  set(lastin_suite tsan)
else()
  set(lastin_suite asan)
endif()

set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS tests/times.txt)
file(READ tests/times.txt lastin_test_times)

# ctest runs a fixture's clean-up after all tests that require it, passed or not, of any build.
foreach(phase untimed alone)
  add_test(NAME ${lastin_suite}.after_${phase} COMMAND true)
  set_tests_properties(${lastin_suite}.after_${phase} PROPERTIES FIXTURES_CLEANUP ${phase})
endforeach()

# lastin_queue(NAME COMMAND WORD... KIND unit|e2e CORES N [FIXED] [TIMED|ALONE|SIMULATED]
#              [SECOND] [SUITE NAME] [ENVIRONMENT NAME=VALUE...])
#
# Among its kind, the longest test in tests/times.txt starts first. A test books half as many cores
# again as it used there, for its bursts, up to N. It books N if it is FIXED, TIMED or new.
# One with no entry takes that of the release build.
# One that is SIMULATED judges no real time, so it may be slowed, and has that label too. Any other
# untimed test is `fixed`, or `light` if it books by its use. .ci/run bounds how many cores the light
# ones have between them, as the resource `light`.
# A SUITE other than the build's own needs downloads, so ctest runs it only with `-C variants`.
function(lastin_queue name)
  cmake_parse_arguments(PARSE_ARGV 1 arg "FIXED;TIMED;ALONE;SIMULATED;SECOND" "KIND;CORES;SUITE"
                        "COMMAND;ENVIRONMENT")
  set(suite ${lastin_suite})
  set(only_with "")
  if(arg_SUITE)
    if(LASTIN_SANITIZER)
      return()
    endif()
    set(suite ${arg_SUITE})
    set(only_with CONFIGURATIONS variants)
  endif()
  set(name_in_release ${name})
  string(REGEX REPLACE "^release\\." "" name ${suite}.${name})
  if(arg_SECOND)
    set(suite second)
  endif()

  set(cores ${arg_CORES})
  set(wall_s 60)
  set(entry ${name})
  if(NOT lastin_test_times MATCHES "\n${name} ")
    set(entry ${name_in_release})
  endif()
  if(lastin_test_times MATCHES "\n${entry} +([0-9]+) +([0-9]+)")
    set(wall_s ${CMAKE_MATCH_1})
    math(EXPR used "(3 * ${CMAKE_MATCH_2} / 2 + ${wall_s} - 1) / ${wall_s}")
    if(used LESS cores AND NOT arg_FIXED AND NOT arg_TIMED)
      set(cores ${used})
    endif()
  endif()

  set(environment LASTIN_BUILD=${PROJECT_BINARY_DIR} LASTIN_SANITIZER=${LASTIN_SANITIZER}
                  RC_PARAMS=seed=1 ${arg_ENVIRONMENT})
  add_test(NAME ${name} ${only_with}
           COMMAND /usr/bin/python3 -B ${PROJECT_SOURCE_DIR}/scripts/run_one_test.py
                   ${PROJECT_BINARY_DIR} ${name} ${arg_COMMAND})
  if(arg_TIMED)
    list(APPEND environment LASTIN_OWN_CORES=${cores})
    set_property(TEST ${name} PROPERTY DEPENDS ${lastin_suite}.after_untimed
                                               ${lastin_suite}.after_alone)
  elseif(arg_ALONE)
    set_tests_properties(${name} PROPERTIES DEPENDS ${lastin_suite}.after_untimed
                                            FIXTURES_REQUIRED alone RUN_SERIAL ON)
  else()
    set_tests_properties(${name} PROPERTIES FIXTURES_REQUIRED untimed)
  endif()
  set_tests_properties(${name} PROPERTIES LABELS "${suite};${arg_KIND}" PROCESSORS ${cores}
                                          COST ${wall_s} TIMEOUT 1200 ENVIRONMENT "${environment}")
  if(arg_SIMULATED)
    set_property(TEST ${name} APPEND PROPERTY LABELS simulated)
  elseif(NOT (arg_FIXED OR arg_TIMED OR arg_ALONE))
    set_property(TEST ${name} APPEND PROPERTY LABELS light)
    # They come first, or what is left of them would end the queue on their few cores.
    math(EXPR cost "1000 + ${wall_s}")
    set_tests_properties(${name} PROPERTIES COST ${cost} RESOURCE_GROUPS light:${cores})
  elseif(NOT (arg_TIMED OR arg_ALONE))
    set_property(TEST ${name} APPEND PROPERTY LABELS fixed)
  endif()
  # ctest fills free cores with whatever fits, so a wider test than the rest would wait for the
  # queue's end. Such tests go first, and each hands its cores to the next.
  if(cores GREATER 4 AND NOT arg_TIMED)
    math(EXPR cost "10000 - ${wall_s}")
    set_tests_properties(${name} PROPERTIES COST ${cost} RESOURCE_LOCK wide)
  endif()

  if(name MATCHES "^(store|shipper|e2e_collector.*|e2e_store_folder)(_[0-9]+)?$")
    lastin_queue(${ARGV} SUITE sqlite ENVIRONMENT LASTIN_LEAST_SQLITE=3046000
                 LD_LIBRARY_PATH=${PROJECT_SOURCE_DIR}/build-sqlite/lib)
  endif()
endfunction()

# lastin_test(NAME LIBRARY... [SHARDS N] [SIMULATED] [RUNS PROGRAM...])
#
# The GoogleTest program NAME_test, from this folder's sources. A slow one is split into N shards,
# which run side by side. ThreadSanitizer can add nothing to a SIMULATED test with one thread, so
# that build has only those in the gate whose names have "Thread".
function(lastin_test name)
  cmake_parse_arguments(arg SIMULATED SHARDS RUNS ${ARGN})
  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  add_executable(${name}_test ${sources})
  target_link_libraries(${name}_test PRIVATE GTest::gtest_main GTest::gmock
                                             ${arg_UNPARSED_ARGUMENTS})
  # With add_dependencies(), its sources would not be compiled until those programs were linked.
  foreach(program IN LISTS arg_RUNS)
    set_property(TARGET ${name}_test APPEND PROPERTY LINK_DEPENDS $<TARGET_FILE:${program}>)
  endforeach()
  set(test COMMAND $<TARGET_FILE:${name}_test> --gtest_brief=1 KIND unit CORES 1)
  if(arg_SIMULATED)
    list(APPEND test SIMULATED)
  endif()
  if(arg_SIMULATED AND lastin_suite STREQUAL tsan)
    lastin_queue(${name}_threads ${test} ENVIRONMENT GTEST_FILTER=*Thread*)
    list(APPEND test SECOND ENVIRONMENT GTEST_FILTER=-*Thread*)
  endif()
  if(NOT arg_SHARDS)
    lastin_queue(${name} ${test})
    return()
  endif()
  math(EXPR last "${arg_SHARDS} - 1")
  foreach(shard RANGE ${last})
    lastin_queue(${name}_${shard} ${test}
                 ENVIRONMENT GTEST_TOTAL_SHARDS=${arg_SHARDS} GTEST_SHARD_INDEX=${shard})
  endforeach()
endfunction()
