# one-slow-link-in-100-is-missed

Open. Found by a model testing or reading 535f446, or a commit before it.

**How it showed.** In 100 simulated jobs with one slow host, that host is not named at seed 38. It is 10 in 1,200.

**Cause.** The link's delay is about as long as the sender's next work. See [slow-links.md](../slow-links.md).

**Test.** `test_every_slow_host_is_named` in `tests/e2e/known/test_seeds.py`, which is expected to fail.
