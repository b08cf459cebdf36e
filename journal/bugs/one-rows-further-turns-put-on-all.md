# one-rows-further-turns-put-on-all

Fixed. Found by a model testing 0.4.0.

**How it showed.** Eight ranks solve in rows of two, and then make a sum of the world. In each tenth step one row takes 16 turns for 4. The cause was the loop "on all ranks" in 18 of 18 such steps, though six ranks arrived 24 ms earlier. Four turns of four times the length are charged to the row.

**Cause.** `who_turned` in `src/steps/chain_loops.cpp` gives a loop to one rank only if it lies on that rank, and that rank leads the second last. Neither holds for a group, and a record has no lead over the others.

**Considered by another model, and not built.** A link's `peers_ns` tells how long up to four ranks of the same host waited meanwhile. It exists only for turns of over a millisecond, and is blind where the row fills its host. It also counts the waits of other components, so a small component's longer solve could be put on one of its ranks. The agent would have to count the loop's turns on all members.

**Fix.** The loop goes to the rank of its last turn if most ranks only waited, by [the ranks' waits](../waits-as-evidence.md). Members that reach the collective by different calls, as components do, give no such evidence.

**Test.** `UnevenTurns.OfOneRowAreChargedToARankOfIt` in `tests/agent/uneven_work_test.cpp`.
