# slow-rank-in-solver-reads-as-waiting

Fixed. Found by a model testing 535f446.

**How it showed.** Its trigger: after 300 of 500 steps, rank 2 becomes half as slow again in all its work, as on a throttled core. Most of that is in a solver's ops of 0.1 ms.
`top --by rank` says that it cost "up to" 103 ms, as "a pause", and that its excess "was mostly hidden". Mending it gains 1,080 ms. `profile` and `compare` call 1,000 ms of its work "waits of unknown cause".
It showed in 3 of 3 runs. A rank that is slow from the start is charged in full. The control has ops of 1 ms.

**Cause,** as read from the code of that commit: each iteration is now unusual, and in each an op is late "once, by under 100 us", which is taken for an interrupt (src/agent/walk/path.cpp:173), 20,000 times in a row on one rank. That time leaves the op's path, so no standing excess is charged.

**Fix.** A brief delay is no interrupt if the op's last four runs on that thread were unusual too, and peers were compared or waited for it.

**Cost.** Each such delay reads the entries back to the op's run before.

**Test.** `BriefDelays.ThatRecurAreNoInterrupts` in `tests/agent/healthy_ops_test.cpp`.
