# background-run-reads-incomplete

Open with `-n`, and for a run with no rank on the launcher's machine. A model fixed the rest. It is what [delete-takes-a-job-that-outlives-its-script](delete-takes-a-job-that-outlives-its-script.md) left.

**How it showed.** The command of `lastin run` left a program on the runtime in the background, and ended. The run read `incomplete` while it went on saving.

**Cause.** Only agents held the launcher's folder, so it left its note. Nodes did not, since a child that one of them forks would inherit a `flock`, and keep the launcher for 10 s.

**Fix.** Each node takes a lock of `fcntl`, which belongs to its process alone, on its run's byte of that folder (`src/job/job_holds.cpp`). The launcher leaves no note on a run that is still held 10 s after its command.
As before, it does not ask if the run's collectors end with it, or for the last run of a command that failed.

**Cost.** Such a launcher ends 10 s later, as that of an MPI job does. The wait tells a run that goes on from one that its script has just killed. Each node has one more descriptor.

**Left.** A lock on a folder is known only on its own machine, for agents too. A program that itself opens and closes the launcher's folder gives the lock up.
With `-n`, the launcher takes the process that it started for the node, and 3 s after one has exited it tells the others so. A wrapper that leaves its node in the background therefore has a run only if all do so at once.
That run goes on saving to standing collectors, and reads `incomplete`. To mend it the launchers of all hosts must follow processes that are not their children, which was not built.

**Test.** `test_a_run_that_outlives_its_script_is_open_until_it_dies` in `tests/e2e/test_store_evidence.py`, and `tests/launch/job_holds_test.cpp`. `test_a_run_whose_nodes_outlive_their_wrappers_is_open` in `tests/e2e/known/test_operator.py` is expected to fail.
