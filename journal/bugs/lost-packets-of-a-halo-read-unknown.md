# lost-packets-of-a-halo-read-unknown

Open. Found by a model testing or reading 535f446, or a commit before it, and reproduced by another.

**How it showed.** One of three hosts loses 3 to 8% of its TCP packets under a halo with two neighbours. The steps that lose 200 ms have causes of kind `unknown`, and `top --by link` is empty.

**Cause.** Not traced. Probably the call waits for two hosts, and a single loss does not tell them apart (`src/agent/links/link_verdict.cpp`).

**Test.** `test_a_host_that_loses_a_halos_packets_is_named` in `tests/e2e/known/test_missed_links.py`, which is expected to fail.
