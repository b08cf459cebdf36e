# A thread that is cancelled in a C call aborts the program

Open. Found by a model testing 1593be0.

**How it showed.** Cancelled in `lastin_start` or `lastin_define_barrier`, the process died with "terminate called
without an active exception". The manual says that no call aborts.

**Cause,** as read in the code. The calls reach cancellation points, and the unwinding meets `guarded` in
`src/probe/capi/lastin.cpp`, which is `noexcept`.

**Test.** `test_a_thread_that_is_cancelled_in_a_call_does_not_abort_the_program` in
`tests/e2e/known/test_c_api_and_launch.py`.
