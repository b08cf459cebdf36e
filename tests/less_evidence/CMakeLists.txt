find_package(CLI11 REQUIRED)

add_library(less_evidence_world STATIC answers.cpp comparison.cpp generated_job.cpp memory_store.cpp
                                       trial.cpp)
target_link_libraries(less_evidence_world PUBLIC lastin_query lastin_mpi_sim)

add_executable(less_evidence main.cpp)
target_link_libraries(less_evidence PRIVATE less_evidence_world CLI11::CLI11)
function(queue_seeds name first count)
  lastin_queue(less_evidence_${name} KIND unit CORES 1 SIMULATED
               COMMAND $<TARGET_FILE:less_evidence> --first ${first} --seeds ${count})
endfunction()

if(LASTIN_SANITIZER)
  foreach(seed 0 1)
    queue_seeds(from_${seed} ${seed} 1)
  endforeach()
  return()
endif()
foreach(first 0 8 16 24 32 40 48 56 1000000 1000008 1000016)
  queue_seeds(from_${first} ${first} 8)
endforeach()
foreach(once_broken 116 120 124 167 235 252 260 427 1046 1060 1092 1160 1174 1176 1000163 2000152
                    3000084 3000368 3000836 3001408 4000256 4000411 4000628 4000712 5000686)
  queue_seeds(${once_broken} ${once_broken} 1)
endforeach()
