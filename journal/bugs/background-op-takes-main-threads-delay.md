# background-op-takes-main-threads-delay

Fixed. Found by a model testing 535f446.

**How it showed.** Its trigger: the main thread computes 200 ms too long, and a background op on its node is 120 ms late meanwhile, which costs nothing. The cause is that op, and `(main)` keeps 77 ms. The thread never polled or slept, and went on for 88 ms after the op had ended.
Repeated in 18 of 18 steps of 3 runs. The control, with the op on time, names `(main)` with 200 ms.

**Cause,** as read from the code of that commit: `only_waited` (src/inband/own_thread.cpp:169-176) takes any unusual stretch for a wait if some late event of the node falls in its second half. It does not ask whether the thread polled, or how much CPU time it used, as `PollLog` does.

**Fix.** A thread that keeps needing `wait()` for an op is not taken to wait for it by other means ([a first form](one-wait-makes-a-future-main.md) went too far). For other ops, the stretch must end within an eighth of its excess, beyond its usual time, unless the op mostly ends just as a thread calls. CPU time would not do: a thread can spin on a flag, or work by sleeping.

**Cost.** A thread that waits on a future, makes another call, and then calls `wait()` for the same op is charged the wait.

**Test.** `BesideAnOp` in `tests/inband/own_thread_test.cpp`.
