# seldom-barriers-overcharge-top

Fixed. Found by a model testing 535f446.

**How it showed.** Its trigger: beside `step`, an output barrier every 200 steps and a restart barrier every 300, and one node with 14 delays of 2.2 s in all. `top --by node` charges it 4.0 s, and gives that as its gain. No fault is needed.
Any two periods of which neither divides the other will do: 24 and 60 with random delays gave 1.28 times the truth in the simulator. Barriers that are each used once, as for named checkpoints, gave 1.5 times on real processes, and 5,000 of them charged a node 2.8 minutes in a run of 12 s.
Repeated 3 of 3 times. The control, with the restart every 600 steps, charges 2.2 s.

**Cause,** as read from the code of that commit: a seldom barrier's cause sums its runs under the id of the worst. Two overlapping generations with different worst runs do not match (src/query/repeats.cpp:106), and `discount_neighbours` (line 156) can take the runs between those off only once.

**Fix.** A sum has the stretch of time that its fold covers, and loses what other barriers charge to the same culprit in it. See [lost-time-once.md](../lost-time-once.md).

**Cost.** A ranking over several barriers reads every record that has a cause.

**Test.** `GeneratedCharges.DelaysOfOpsUnderAnyBarriers` in `tests/query/charges_test.cpp`.
