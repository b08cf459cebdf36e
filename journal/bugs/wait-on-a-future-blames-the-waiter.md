# wait-on-a-future-blames-the-waiter

Fixed. Found by a model testing 535f446.

**How it showed.** Its trigger: the main thread waits for an op's result through a `std::future`, and then arrives. `compute` is 200 ms late on node 1, and holds up node 2's `edge` by a halo. The cause is `(main)` on the healthy node 2, which leads `top`.
Repeated in 47 of 54 steps of 6 runs; in the others node 1 itself probably arrived last. The control, with `Runtime::wait`, names node 1 each time.

**Cause,** as read from the code of that commit: `only_waited` (src/inband/own_thread.cpp:169) needs the late event to have been noticed. An op whose Event the program has not kept never triggers (src/probe/tasks/scheduler.cpp:301), and the message that released it is passed over (src/inband/own_thread.h:57). With the Event kept, 2 of 9 steps were still wrong, probably since the thread wakes before the op has ended.

**Fix.** The own thread hears of every op's end, whether or not its event was kept. It also counts how often an op ends within a millisecond of a thread's call. If such an op is still running when an unusually long stretch ends, the part that is over becomes a link. Making the thread wait for the op's return would have slowed the program.

**Cost.** A few stores for each op.

**Test.** `BesideAnOp` in `tests/inband/own_thread_test.cpp`, and `Futures` in `tests/sim/waits_test.cpp`.
