# openmp-healthy-function-blamed

Fixed. Found by a model testing 535f446.

**How it showed.** Its trigger: two parallel regions between MPI calls. A worker loses 20 ms in the first, `biology`. The second, `physics`, always takes 30 ms on both threads.
`why` says that "physics (OpenMP thread) took 51.1 ms and usually takes 31.2 ms". It warns of the stack, but `cause.op`, `top`, `top --by op` and the summary name `physics` with no doubt.
It showed in 3 of 3 runs, in 9 of 10 steps. In the control `biology` comes last.

**Cause,** as read from the code of that commit: the op is renamed after the commonest sample of the overdue end, even when that is known to be unsure (src/agent/stacks/activity.cpp:192-197).

**Fix.** A worker's sample counts only if the first thread was waiting for the team at that time. It renames the op only if the delay is longer than the whole usual op, and otherwise gives the stack, with a warning.

**Cost.** A shorter delay in an op's last parallel region now has the enclosing op's name, and the function only in its stack.

**Test.** `ASampleThatMayBeOfUsualWorkDoesNotRenameIt` in `tests/agent/activity_test.cpp`.
