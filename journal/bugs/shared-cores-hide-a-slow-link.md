# shared-cores-hide-a-slow-link

Open. Found by a model testing or reading 535f446, or a commit before it, and reproduced by another.

**How it showed.** Three hosts' ranks share one core with three busy loops, and one host is throttled for 50 steps. `top --by link` is empty. With one loop it had 0 to 0.15 s of 1.8 in most jobs, and once 1.7.

**Cause.** The times for which a message's two ends were off their cores are both taken off, though they overlap (`join_ends` in `src/agent/links/link_verdict.cpp`). See [margins.md](../testing/margins.md).

**Test.** `test_a_slow_link_is_charged_though_its_ranks_share_their_core` in `tests/e2e/known/test_missed_links.py`, which is expected to fail.
