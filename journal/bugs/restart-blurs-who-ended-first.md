# restart-blurs-who-ended-first

Fixed. Found by a model testing or reading 535f446, or a commit before it, and reproduced by another.

**How it showed.** In the simulator, an agent is killed, its rank 2 ends 0.1 s later, and rank 0 a second after that. The run says that they ended too close together to tell which was first.

**Cause.** The successor dates the end before it has a clock, and never again (`src/agent/agent.cpp`).

**Fix.** A successor dates an end by the bracket that it inherited. The ends that its predecessor had dated were lost too, and are now in a redo log.

**Cost.** None. An end that falls between an agent's death and its successor's first turn still has no earliest time.

**Test.** `Successor.TellsWhichRankEndedFirst` in `tests/agent/successor_test.cpp`.
