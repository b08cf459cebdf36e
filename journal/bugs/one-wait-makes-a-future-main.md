# one-wait-makes-a-future-main

Fixed. Found by a model testing the fix of [background-op-takes-main-threads-delay](background-op-takes-main-threads-delay.md), which caused it.

**How it showed.** The main thread takes each step's result from a future. It had called `wait()` for that op once, or did so right after each `get()`. The op's delays were put on `(main)`.

**Cause.** Any `wait()` marked the op for good as one that the thread does not wait for by other means.

**Fix.** The mark lapses once the waits stop. A `wait()` that is the thread's first call since about the op's end sets none.

**Test.** `ThatItOnceWaitedForMayStillWaitForItsFuture` and `MayWaitForItsFutureAndThenForItsEvent` in `tests/inband/own_thread_test.cpp`.
