# other-rows-ranks-have-no-gain

Fixed. Found by a model testing 535f446.

**How it showed.** Its trigger: a grid whose only collectives are along rows and columns. Rank 3, outside the row whose steps are shown, always takes 9 ms for 4. Rank 0 has five small delays.
`top --by rank` puts rank 0 first, and says that mending rank 3 "would gain only about 0 ns: another is close behind it". It gains 970 ms of 2,500. The summary calls rank 0 the worst culprit.
It showed in 3 of 3 runs. The control has a sum on the world in each step.

**Cause,** as read from the code of that commit: a rank outside the barrier gets a base load of zero, so that it is nobody's rival (src/query/costs/standing.cpp:224). But then every member seems to be a whole step behind it (src/query/costs/shadow.cpp:41).

**Fix.** A node outside the barrier keeps its own base load. That is left out only where the node is the rival.

**Test.** `Shadows.OfANodeOutsideTheBarrierAreThoseOfAMember`. The expected failure on real ranks passed all its three tries.
