# slow-sender-to-a-hub-is-missed

Open. Found by a model testing 535f446.

**How it showed.** Its trigger: rank 0 receives a field from each of three hosts in turn, at one call, and one of them is throttled from the start. The other two send by the same call without it, which is what docs/slow-links.md asks for.
That link costs 9.5 s of a run of about 12 s, and `top --by link` says "No saved step was held up by a slow link". Sometimes it is named for the first ten steps, and never again.
It showed in every run (3 of 3, and with each of the three as the slow host). `control` begins the same fault at step 50, and gets 8 s.

**Cause,** as read from the code of that commit: src/agent/links/link_verdict.cpp:264-266 times only messages that were waited for, so the slow one becomes the usual. src/agent/links/link_inquiries.cpp:29 and 94 then acquit that call for good.

**Test.** `test_a_sender_to_a_hub_that_is_slow_from_the_start_is_named` in `tests/e2e/known/test_links.py`, which is expected to fail.
