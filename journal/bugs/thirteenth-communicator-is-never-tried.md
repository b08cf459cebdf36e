# thirteenth-communicator-is-never-tried

Fixed. Found by a model testing or reading 535f446, or a commit before it, and reproduced by another.

**How it showed.** Twelve duplicates of the world make 300 quick sums each, and a thirteenth then has 100 steps of 20 ms. `why step 50` tells of a turn of the set-up, of 64 ns, and calls the true loop a later one. With eleven it is right.

**Cause.** The guess reads only the `kCandidatesOfOneSize` barriers with most generations (`src/steps/loop_guess.cpp`).

**Fix.** The guess also reads the four other barriers of each size that went on longest.

**Cost.** Up to four more barriers of a size are read.

**Test.** `TheLoopIsFoundAfterASetUpOnManyBusierBarriers` in `tests/agent/step_moves_test.cpp`.
