# What mending one node gains

**The problem.** A node's gain is its cost less what its closest rival would lose in its place. That was worked out from one sum for each node ([accounting.md](accounting.md#ranking-by-gain)).
With unequal tiles and a few stray delays, gains read up to ten times too high. No test mended a rank of a plain MPI model, so `tests/query/gains_test.cpp` now does.

**The choice.** In each slice of time, a rival's runs take the place of the charged node's, op by op (`src/query/costs/shadow.cpp`).

1. Its usual excess is spread evenly over the runs that others had on the path, but no run hides more than its own excess.
2. What is left, and its work in ops that the node does not run, is spread by steps.
3. Under MPI the waits tell whether the two began and ended an op together. If not, another slow node in the same steps may go on hiding the rival.
4. Excess that the slices before and after lack is a delay, and is hidden by the longest delays. The generations' margins tell which.

A miss is off by over a fifth and by over 2% of the run, or 3% on real ranks. Those were four sleeping ranks on three cores, held against a replay of their own logs. All these seeds were used in tuning.

| Rule | Ranks of 100 simulated MPI models | Of 172 real ranks | Of 322 in `bench/culprits.py` |
| --- | --- | --- | --- |
| One sum for each node | 68 | 16 | 2 |
| Op by op, as if every op ended in a barrier | 10 | 4 | 13 |
| With the third rule | 7 | 5 | 4 |
| Also counting differences that are too small to call a node slow (chosen) | 2 | 1 | 4 |

Five of the 7 came from a wrong guess of the model's steps, which the test now marks. The last row matters since unequal tiles widen an op's spread, and then a rival is not clearly slow.

**What failed.** Crediting a node with its usual excess on the path that was not charged counted twice where two take turns, and 21 gains of equally slow ranks rose. A rival's late start of an op was first added to its shadow,
though that had been counted in the earlier op, and 26 gains fell too low. It now only says where the excess that is left over goes.

A model that tested the change found two more. One long delay hid as much of a rival's usual excess as it was long, and a rival with less to do got no credit for that. Mending those left 2 of the 172 real ranks off, and 3 of 164 in further seeds, where one sum missed 10.

**What is missed.** Slow nodes in different ops with only halos between them ([rival-behind-halos-leaves-a-large-gain](bugs/rival-behind-halos-leaves-a-large-gain.md)).
If they are slow for only part of a slice, they seem to have taken turns, and a gain can read too low: 3 of 635 in `bench/culprits.py`.
