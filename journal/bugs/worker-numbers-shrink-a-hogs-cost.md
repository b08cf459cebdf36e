# worker-numbers-shrink-a-hogs-cost

Fixed. Found by a model testing 535f446.

**How it showed.** Its trigger: on the C API, a pool's two workers have the numbers 16 and 17, as when they are numbered by core or across the job. The header only asks for numbers below 4,096. An op that keeps one of them costs 19 steps 390 ms, and is charged 98.
Repeated 3 of 3 times. The control, with the numbers 0 and 1, charges 480 ms.

**Cause,** as read from the code of that commit: `WorkerLog::cost_ns` (src/inband/worker_log.cpp:57) takes the highest worker number plus one for the size of the pool, so it shares the queue among 18 workers. `Tracer::workers()` does the same for occasional ops.

**Fix.** Workers are numbered as they appear.

**Cost.** A look-up for each op.

**Test.** `ForeignWorkers` in `tests/sim/foreign_test.cpp`.
