# A run over hosts stays open if its nodes exit without closing

Open. Found by a model testing 1593be0.

**How it showed.** Two hosts' nodes returned from `main` without `lastin_close`, and both launchers exited with 0. The
run stayed `open`, with 49 of 60 generations. On one host it reads `incomplete`. A program that never joins does the
same.

**Cause,** as read in the code. `Launch::run` leaves a note after a clean exit only if it is the run's one launcher.

**Test.** `test_a_run_over_hosts_is_over_when_all_its_nodes_have_exited` in `tests/e2e/known/test_c_api_and_launch.py`.
