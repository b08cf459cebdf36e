# later-failure-put-on-earlier-node

Fixed. Found by a model testing 535f446.

**How it showed.** Its trigger: on the C API, profiling ends because node 2 was paused for `--node-timeout`, or because nodes disagreed on a barrier. The program carries on, as the manual says, and runs all its steps. Then node 1 fails by itself, with status 3. The launcher's last line and the run's note both give "node 2 was silent" as the failure. Node 1 is named nowhere. After a timeout, even a later SIGSEGV is missing from the stored note.

It repeated 3 of 3 times, and once each with a disputed barrier and with SIGSEGV. In the control the pause is shorter than the timeout, and both name node 1.

**Cause,** as read from the code of that commit: `ExitNotifier::exited` (src/job/launch/exit_notifier.cpp:33) takes any later exit status for a consequence of the first failure, as it is on lastin's own runtime. It does not ask whether that failure ended only the profiling.

**Fix.** The launcher keeps a failure that follows the end of profiling apart, and gives it first: "node 1 exited with status 3, after recording stopped when node 2 was silent". It names both, since it cannot know whether the program stopped because of the first.

**A regression,** which the gate's schedules `two_hosts`, `five_hosts` and `lost_root` found. A program that stops because it was told of a cut had one of its healthy nodes named. An exit within 2.5 s of a timeout now counts as its consequence.

**Cost.** A node that fails by itself in those 2.5 s is not named, unless a signal kills it.

**Test.** `test_a_node_that_fails_after_profiling_has_ended_is_named` in `tests/e2e/test_c_api_odd_calls.py`.
