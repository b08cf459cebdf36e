# rebuild-then-restart-ends-steps

Fixed. Found by a model testing 535f446.

**How it showed.** Its trigger: the program's file is built again, from the same source, while its job runs. That alone changes nothing. Later one agent is killed once, at step 350 of 600. Every generation is saved, but `why step 550` says "the run ended before it".
The rest becomes a second loop, `step@model+0x13d9@13da`, which counts from 1 again. `top` misses the slowest step, and `profile --job` puts 44% "after the last step".
It showed in 3 of 3 runs. The control has the rebuild, and no kill.

**Cause,** as read from the code of that commit: only the agent has opened the program's symbols, and not its keeper. The successors on all hosts find the file replaced (src/agent/process/machine.cpp:136, symbols.cpp:171) and name every call by its address, so src/steps/loop_cut.cpp:12 no longer matches the loop's call. /proc/PID/exe would still give the old file.

**Fix.** The keeper holds each program's file open. Each address that an agent has looked up goes into a redo log, which serves for libraries too (`src/agent/process/known_places.h`).

**Cost.** A descriptor for each program, and about 200 bytes for each address. In a replaced library, a successor gives an offset for an address that no agent had looked up.

**Test.** `test_calls_keep_their_names_after_a_rebuild_and_a_restart` in `tests/e2e/test_mpi_harmless.py`.
