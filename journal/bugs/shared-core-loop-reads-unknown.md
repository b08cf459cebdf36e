# shared-core-loop-reads-unknown

Open. Found by a model testing or reading 535f446, or a commit before it.

**How it showed.** Two of four ranks share a core, and one of them has 48 ms of work in an occasional loop of short collectives. It is charged about half of that.

**Cause.** Its partner leaves many collectives only after the next piece of work, so all arrive together. See [rare-loop-all-alike.md](rare-loop-all-alike.md).

**Test.** `test_a_ranks_work_in_an_occasional_loop_is_its_own_on_a_shared_core` in `tests/e2e/known/test_ops.py`, which is expected to fail.
It first judged the median of seven loops, and passed three times running in a whole run of the gate. How the two ranks take turns varies: there, 7 of 21 loops read 6 to 37 ms as `unknown`. It now judges every loop.
