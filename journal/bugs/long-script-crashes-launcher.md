# long-script-crashes-launcher

Open. Found by a model testing the fixes after 535f446.

**How it showed.** `lastin mpi -- sh -c "mpirun --host $HOSTS ./model"` died of SIGSEGV with no message, and the job never started. The list had a name for each of 4,096 slots.
With a stack of 8 MB, 30 KB without a slash after `mpirun` are enough. Version 0.3.0 ran that job.

**Cause.** `launchers_words` (`src/job/launch/launcher_options.cpp`) searches every word for `mpi(run|exec)[^/]*`, and libstdc++ recurses for each character that a repeat matches.

**Test.** `test_a_shells_command_may_give_mpirun_a_host_for_each_of_many_slots` in `tests/e2e/known/test_launcher.py`.
