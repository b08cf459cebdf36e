# cut-blames-sleeping-waiter

Fixed. Found by a model testing 535f446.

**How it showed.** Its trigger: ranks sleep while they wait, here by `MPI_Testall` and a short sleep. A library that sleeps in its waits does as well. One agent is cut off for 10 s, at about 20,000 calls a second. Rank 1's delays of that time are then saved as "a pause on rank 0", which only waited, and `top --by rank` charges rank 0.
It showed in 3 of 3 runs, for 8 to 10 of 35 delays, and in over ten runs with random faults. The control has no cut, and blames rank 0 for none. Ranks that spin are not hit.

**Cause,** as read from the code of that commit: the peer's posts are overwritten by the time of the walk, so the wait is not cut at its release, and all of the waiter's own sleep counts as its pause. src/agent/walk/walker.cpp:392 prefers that to the late peer, though the peer's long op was kept and found. The branch is inferred from the code.

**Fix.** Where the peers' posts are overwritten, a peer's long op that fills the wait comes before any rank's sleep, and many short sleeps are no pause at all. That op's end is held against the wait's with both hosts' clock errors, since a cut widens them. A first try took no sleep for a pause there, and lost the ranks that really were blocked inside a call.

**Cost.** None.

**Test.** `InAnOutage.ARankThatSleepsAsItWaitsIsNotBlamed` in `tests/query/agent_faults_test.cpp`.
