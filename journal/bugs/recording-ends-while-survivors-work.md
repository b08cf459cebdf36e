# recording-ends-while-survivors-work

Fixed. Found by a model testing or reading 535f446, or a commit before it.

**How it showed.** In a job that survives a rank's death, all ranks of one host end. Those of another take 400 more steps in 10 s, of which only the first 6 s are saved.

**Cause.** A host's agent ends the recording 6 s after its last rank (`kLongestDrainNs` in `src/agent/agent.cpp`), whatever other hosts' ranks do. See [survivors-leave-the-run-open.md](survivors-leave-the-run-open.md).

**Fix.** Once a rank has ended early, each agent that still has a rank says so to all, twice a second, as it did for ranks in callbacks. The 6 s count from the last such word. The first agent goes on sending clock fixes meanwhile.

**Cost.** A job that hangs after all ranks of one host have died reads `open` until it is ended, as it did if that host had a rank left. It read `failed` after 6 s.

**Test.** `GoingOn.SurvivorsAreRecordedAfterAllRanksOfAnotherHostHaveEnded` in `tests/agent/going_on_test.cpp`.
