# hidden-delay-is-a-cause-across-a-barrier

Open. Found by a model testing 535f446.

**How it showed.** Its trigger: a step has a `sum` barrier before its own. Host 1 is cut off for 1.6 s, and meanwhile an op on host 0 takes 1 s more, which changes nothing. The step lost 1.6 s, but its causes are the message with 1.6 s and that op with 1.0 s. `top --by node` charges the op's node 3 s for three such steps.
Repeated in 9 of 9 steps of 3 runs. The control, with the same faults and no `sum`, names only the cut.

**Cause,** as read from the code of that commit: a chain crosses a barrier at the arrival that was ready last (src/inband/tracer.cpp:92), and also takes on the stalls of the arrival that was waited on (src/inband/walker.cpp:95). Those are two paths side by side. The rule `only_waited` (src/blame/cause.cpp:63) is applied only in that barrier's own record.

**Test.** `test_a_delay_that_a_cut_hides_is_no_cause_after_another_barrier` in `tests/e2e/known/test_paths.py`, which is expected to fail.
