# joining-a-thread-blames-the-waiter

Fixed. Found by a model testing or reading 535f446, or a commit before it, and reproduced by another.

**How it showed.** Rank 1 sends 600 ms late. A thread of rank 0 receives, and the main thread waits in `pthread_join`. Rank 0's op is the cause.

**Cause.** A wait for another thread counts as work unless OpenMP's runtime is on its stack (`src/agent/stacks/activity.cpp`).

**Fix.** A sample notes that its thread sleeps on a futex. The chain goes on in another thread's call if that call explains the whole delay, and the sleep ends with it. With no sample, the call must be as late as the work.

**Tried, and left.** Telling a join by the function's name was dropped, since `pthread_join` ends in a jump to code with no symbol. A thread that spins on a flag, or whose helper was late by itself too, is still the cause on its own rank.

**Mended.** The first fix also took such a call off a peer's vote. With listeners, a delay of all was then one rank's, so that is undone: ranks that join in the very op that another is late in still vote as late.

**Cost.** None that was measured.

**Test.** `AJoinLeadsToTheCallThatTheOtherThreadWasIn` and `AListenerThatGetsMailMeanwhileWasNotWaitedFor` in `tests/agent/activity_test.cpp`.
