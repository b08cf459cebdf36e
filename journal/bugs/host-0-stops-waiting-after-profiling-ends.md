# host-0-stops-waiting-after-profiling-ends

Fixed. Found by a model testing 535f446.

**How it showed.** Its trigger: a program on the C API runs under `--hosts`, and its profiling ends because a node was paused for `--node-timeout`. The program carries on. After its last step, host 1's node writes output for 8 s more, and then fails with status 3. Host 0's launcher has already exited with 0, though host 1's launcher was alive and reachable all the time.

It repeated 3 of 3 times. In the control the pause is shorter than the timeout, and host 0 exits with 3.

**Cause,** as read from the code of that commit: `ended_well` (src/job/launch/launch.cpp:79) is false once any node has reported a failure, even one that ended only the profiling. Host 0 then ignores the others' signs of life, and waits 5 s in all.

**Fix.** A failure that ended only the profiling no longer stops host 0 from waiting for hosts that are busy.

**Cost.** None.

**Test.** `test_host_0_gives_the_status_of_a_node_that_fails_after_profiling_has_ended` in `tests/e2e/test_c_api_odd_calls.py`.
