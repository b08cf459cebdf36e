# lazy-reader-blames-combiners

Fixed. Found by a model testing 535f446.

**How it showed.** Its trigger: a runtime on the C API reads messages only when it needs them, and passes `LASTIN_TIME_UNKNOWN` as docs/c-api.md says. Its barrier is split: a node arrives, does the next step's work, and then waits. No fault is needed.
1. All six nodes' `work` is 300 ms late in step 100. The cause is "a stalled relay at node 0" (or 1), with the scope `node`, in step 99. `work` is never found slow. With two generations ahead, the one delay is charged twice, to nodes 0 and 1, the second time in a step of 3 ms.
2. Apart from those delays, the run goes at the pace of its work. Yet most steps have a relay as their cause, and `top --by node` charges the healthy combiners about the whole length of the run, often as "always slow".

It repeated 3 of 3 times, and in 2 fuzzed runs on three hosts. In the control a thread reads the messages: both delays are `work` on all nodes, and no node is charged.

**Cause,** as read from the code of that commit: a child's record counts as received when it was sent (src/probe/capi/piggyback.cpp, `Piggyback::open`), so `Combiner::pass_on` (src/arrival/combiner.cpp) books the op that the combiner ran meanwhile as its hold. Such a stall is never linked to that op, held against peers (src/inband/peer_check.cpp:228 asks only about ops), or checked for slack.

**Fix.** If records come with no time, the usual time of the ops that a combiner ran meanwhile is no part of its hold. If most of the rest was one op's excess, the barrier has waited on that op, and a chain starts there.

**Cost.** `waited_on` can then be an op of the next step. Another barrier's chain that crosses there still shows a stall of the combiner.

**Test.** `LazyReaders` in `tests/sim/foreign_test.cpp`.
