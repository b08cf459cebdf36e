# hidden-delay-is-a-cause-across-a-barrier

Fixed. Found by a model testing 535f446.

**How it showed.** Its trigger: a step has a `sum` barrier before its own. Host 1 is cut off for 1.6 s, and meanwhile an op on host 0 takes 1 s more, which changes nothing. The step lost 1.6 s, but its causes are the message with 1.6 s and that op with 1.0 s. `top --by node` charges the op's node 3 s for three such steps.
Repeated in 9 of 9 steps of 3 runs. The control, with the same faults and no `sum`, names only the cut.

**Cause,** as read from the code of that commit: a chain crosses a barrier at the arrival that was ready last (src/inband/tracer.cpp:92), and also takes on the stalls of the arrival that was waited on (src/inband/walker.cpp:95). Those are two paths side by side. The rule `only_waited` (src/blame/cause.cpp:63) is applied only in that barrier's own record.

**Fix.** Where the stalls at a crossing are longer than its wait, they ran beside the older links. What those lost meanwhile is no longer unusual (`src/inband/hidden_delays.cpp`). Crossing at the arrival that was waited on would have needed a second summary in each record, for which the C API has no room.

**Cost.** Delays that a fold lists are not looked at.

**Test.** `ThatACutHidesAreNoCauseAfterAnotherBarrier` in `tests/sim/waits_test.cpp`.
