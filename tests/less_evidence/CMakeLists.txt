find_package(CLI11 REQUIRED)

add_library(less_evidence_world STATIC answers.cpp comparison.cpp generated_job.cpp memory_store.cpp
                                       trial.cpp)
target_link_libraries(less_evidence_world PUBLIC lastin_query lastin_mpi_sim)

add_executable(less_evidence main.cpp)
target_link_libraries(less_evidence PRIVATE less_evidence_world CLI11::CLI11)
if(LASTIN_SANITIZER)
  set(seeds 2)
else()
  set(seeds 64)
endif()
lastin_queue(less_evidence COMMAND $<TARGET_FILE:less_evidence> --seeds ${seeds} KIND unit CORES 1
             SIMULATED)
if(NOT LASTIN_SANITIZER)
  lastin_queue(less_evidence_habits COMMAND $<TARGET_FILE:less_evidence> --first 1000000 --seeds 24
               KIND unit CORES 1 SIMULATED)
  foreach(once_broken 116 120 124 167 235 252 260 427 1046 1060 1092 1160 1174 1176 1000163 2000152
                      3000084 3000368 3000836 3001408 4000256 4000411 4000628 4000712 5000686)
    lastin_queue(less_evidence_${once_broken}
                 COMMAND $<TARGET_FILE:less_evidence> --first ${once_broken} --seeds 1 KIND unit CORES 1 SIMULATED)
  endforeach()
endif()
