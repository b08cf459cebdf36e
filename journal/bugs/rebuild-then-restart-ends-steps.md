# rebuild-then-restart-ends-steps

Open. Found by a model testing 535f446.

**How it showed.** Its trigger: the program's file is built again, from the same source, while its job runs. That alone changes nothing. Later one agent is killed once, at step 350 of 600. Every generation is saved, but `why step 550` says "the run ended before it".
The rest becomes a second loop, `step@model+0x13d9@13da`, which counts from 1 again. `top` misses the slowest step, and `profile --job` puts 44% "after the last step".
It showed in 3 of 3 runs. The control has the rebuild, and no kill.

**Cause,** as read from the code of that commit: only the agent has opened the program's symbols, and not its keeper. The successors on all hosts find the file replaced (src/agent/process/machine.cpp:136, symbols.cpp:171) and name every call by its address, so src/steps/loop_cut.cpp:12 no longer matches the loop's call. /proc/PID/exe would still give the old file.

**Test.** `test_steps_go_on_after_a_restart_where_the_program_was_built_again` in `tests/e2e/known/test_outages.py`, which is expected to fail.
