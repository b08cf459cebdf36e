# background-run-reads-incomplete

Open. It is what [delete-takes-a-job-that-outlives-its-script](delete-takes-a-job-that-outlives-its-script.md) left.

**How it shows.** The command of `lastin run` leaves a program on the runtime in the background, and ends. The run reads `incomplete` while it goes on saving.

**Cause.** Only agents hold the launcher's folder, so it leaves its note. Nodes could hold it too, but a child that one of them forks would inherit the lock, and keep the launcher for 10 s.

**Test.** `test_a_run_that_outlives_its_script_is_open` in `tests/e2e/known/test_operator.py`, which is expected to fail.
