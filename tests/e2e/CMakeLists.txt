# A test for each file, so that ctest can run a few side by side. Debian's interpreter is named
# because it is the one that sees Debian's pytest.
function(add_pytest name)
  add_test(NAME ${name} COMMAND /usr/bin/python3 -B -m pytest -q --tb=short --durations=5 ${ARGN})
  set_tests_properties(
    ${name} PROPERTIES LABELS e2e PROCESSORS 4 ENVIRONMENT
                       "LASTIN_BUILD=${PROJECT_BINARY_DIR};LASTIN_SANITIZER=${LASTIN_SANITIZER}")
endfunction()

file(GLOB files CONFIGURE_DEPENDS test_*.py)
list(FILTER files EXCLUDE REGEX "/test_mpi_causes.py$")
if(LASTIN_SANITIZER) # left_out.py says why.
  list(FILTER files EXCLUDE REGEX "/test_(install|mpi_cost).py$")
else()
  file(GLOB known CONFIGURE_DEPENDS known/test_*.py)
  list(APPEND files ${known})
endif()
foreach(file IN LISTS files)
  cmake_path(GET file STEM stem)
  cmake_path(GET file PARENT_PATH folder)
  cmake_path(GET folder FILENAME kind)
  string(REPLACE "test_" "${kind}_" name ${stem})
  add_pytest(${name} ${file})
endforeach()

# In one piece it would run on alone for minutes.
set(causes ${CMAKE_CURRENT_SOURCE_DIR}/test_mpi_causes.py)
add_pytest(e2e_mpi_causes_in_c ${causes} -k "test_c and openmpi")
add_pytest(e2e_mpi_causes ${causes} -k "not (test_c and openmpi)")

# The longest start first.
set_tests_properties(e2e_collector_faults e2e_collector_outages e2e_history e2e_mpi_edges
                     e2e_node_faults e2e_viewer PROPERTIES COST 100)
# It records several schedules at once.
set_tests_properties(e2e_history PROPERTIES PROCESSORS 12)
# A thousand processes would stall the tests beside them.
set_tests_properties(e2e_full_size PROPERTIES RUN_SERIAL ON)

# These judge time. They begin when all others are over, each on eight cores of its own, of which
# its jobs leave half idle.
set(timed e2e_mpi_causes e2e_mpi_causes_in_c e2e_mpi_states e2e_mpi_waits e2e_mpi_accounts
          e2e_mpi_pace e2e_mpi_grown_calls)
get_directory_property(folders DIRECTORY ${PROJECT_SOURCE_DIR} SUBDIRECTORIES)
foreach(folder IN LISTS folders)
  get_directory_property(tests DIRECTORY ${folder} TESTS)
  list(APPEND untimed ${tests})
endforeach()
list(REMOVE_ITEM untimed ${timed})
set_tests_properties(${timed} PROPERTIES DEPENDS "${untimed}" PROCESSORS 8)
set_property(TEST ${timed} APPEND PROPERTY ENVIRONMENT LASTIN_OWN_CORES=8)
