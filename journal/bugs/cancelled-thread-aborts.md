# A thread that is cancelled in a C call aborts the program

Fixed. Found by a model testing 1593be0.

**How it showed.** Cancelled in `lastin_start` or `lastin_define_barrier`, the process died with "terminate called
without an active exception". The manual says that no call aborts.

**Cause,** as read in the code. The calls reach cancellation points, and the unwinding meets `guarded` in
`src/probe/capi/lastin.cpp`, which is `noexcept`.

**Fix.** Each call disables cancellation while it runs, so the thread ends at its next cancellation point after the
call. Letting the unwinding through would leave the node half changed.

**Test.** `test_a_thread_that_is_cancelled_in_a_call_does_not_abort_the_program` in
`tests/e2e/test_c_api_odd_calls.py`.
