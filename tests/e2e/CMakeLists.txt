# A test for each file, so that ctest can run a few side by side. Debian's interpreter is named
# because it is the one that sees Debian's pytest.
file(GLOB files CONFIGURE_DEPENDS test_*.py)
if(LASTIN_SANITIZER) # left_out.py says why.
  list(FILTER files EXCLUDE REGEX "/test_(install|mpi_cost).py$")
endif()
foreach(file IN LISTS files)
  cmake_path(GET file STEM stem)
  string(REPLACE "test_" "e2e_" name ${stem})
  add_test(NAME ${name} COMMAND /usr/bin/python3 -B -m pytest -q --tb=short --durations=5 ${file})
  set_tests_properties(
    ${name} PROPERTIES LABELS e2e PROCESSORS 4 ENVIRONMENT
                       "LASTIN_BUILD=${PROJECT_BINARY_DIR};LASTIN_SANITIZER=${LASTIN_SANITIZER}")
endforeach()

# The longest start first.
set_tests_properties(e2e_collector_faults e2e_collector_outages e2e_history e2e_mpi_edges
                     e2e_node_faults e2e_viewer PROPERTIES COST 100)
# It records several schedules at once.
set_tests_properties(e2e_history PROPERTIES PROCESSORS 12)
# A thousand processes would stall the tests beside them.
set_tests_properties(e2e_full_size PROPERTIES RUN_SERIAL ON)
# They judge only the steps in which no rank waited for a core, and fail if there are none.
set_tests_properties(e2e_mpi_causes e2e_mpi_waits PROPERTIES RUN_SERIAL ON)
# It holds costs against the ranks' own clocks, which also count what other tests take.
set_tests_properties(e2e_mpi_accounts PROPERTIES RUN_SERIAL ON)
# Its samples must be taken within a few milliseconds.
set_tests_properties(e2e_mpi_states PROPERTIES RUN_SERIAL ON)
