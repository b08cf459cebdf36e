# standing-excess-counts-healthy-time

Fixed. Found by a model testing 535f446.

**How it showed.** Its trigger: rank 2 turns slow after 650 of 900 steps, so for over half of the run's time. It works 6.2 s beyond its peers, all on the path.
`top --by rank` says that its standing excess "comes to 22.4 s, but was mostly hidden". The whole run took 10.8 s. With a rank 40% slower in the second half, it read 4.1 s for 2.2.
It showed in 3 of 3 runs. In the control the rank is slow throughout.

**Cause,** as read from the code of that commit: the median slice's surplus for a run is multiplied by the runs of all slices, the healthy ones too (src/query/costs/op_judge.cpp:215-217).

**Fix.** The figure is cut to the sum of the node's surplus, if that is over 5% less.

Always taking the lesser of the two lost 2.6% of a true figure, since other nodes' delays move a slice's median node.

**Cost.** None.

**Test.** `AllStanding.IsNoMoreThanTheWorkBeyondThePeers` in `tests/query/gains_test.cpp`.
