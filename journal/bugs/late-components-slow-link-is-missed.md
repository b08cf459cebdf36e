# late-components-slow-link-is-missed

Open. Found by a model testing the fixes after 535f446.

**How it showed.** An ocean and an atmosphere exchange 300 KB, each by a call of its own, and the atmosphere sets the pace. In mid-run the ocean's host is throttled, and each exchange takes 24 ms where 0.3 ms was usual.
The atmosphere's steps, which are the default, give all 1.4 s to waits of unknown cause, and `top --by link` says "No saved step was held up by a slow link".
With `--component ocn` it names the link. On four crowded hosts it was missed or charged under half in 6 of 7 runs, and on two in every run.

**Cause,** as read from the code: `join_ends` in `src/agent/links/link_verdict.cpp` gives a message a `flight_ns` only if the call began soon after the peer's post.
A rank that always comes late has none from before the fault, and no other host makes its call, so `usual_flight` has no quick one.
[slow-sender-to-a-hub-is-missed](slow-sender-to-a-hub-is-missed.md) needs a fault from the start, and this does not.

**Test.** `test_a_slow_link_is_named_for_the_component_that_comes_late` in `tests/e2e/known/test_readers.py`, which is expected to fail.
