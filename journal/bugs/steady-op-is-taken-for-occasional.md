# steady-op-is-taken-for-occasional

Fixed. Found by a model testing or reading 535f446, or a commit before it, and reproduced by another.

**How it showed.** In a simulated run with no delay, an op of 3 ms runs once for each generation of a barrier. It is a cause in four of those, once of 6 ms where the generation lost 2.1.

**Cause.** Probably, it runs in bursts beside a quicker barrier, and so counts as occasional (`src/inband/occasional_ops.cpp`). It is what [occasional-task-is-no-cause](occasional-task-is-no-cause.md) left.

**Fix.** The op must have been absent for eight generations of the barrier that is being walked, as was asked of hogs already.

**Cost.** None.

**Test.** `test_an_op_that_runs_once_in_each_generation_of_a_healthy_run_is_no_cause` in `tests/e2e/test_worker_queues.py`.
