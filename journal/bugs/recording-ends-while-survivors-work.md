# recording-ends-while-survivors-work

Open. Found by a model testing or reading 535f446, or a commit before it.

**How it showed.** In a job that survives a rank's death, all ranks of one host end. Those of another take 400 more steps in 10 s, of which only the first 6 s are saved.

**Cause.** A host's agent ends the recording 6 s after its last rank (`kLongestDrainNs` in `src/agent/agent.cpp`), whatever other hosts' ranks do. See [survivors-leave-the-run-open.md](survivors-leave-the-run-open.md).

**Test.** `test_survivors_are_recorded_after_all_ranks_of_another_host_have_ended` in `tests/e2e/known/test_outages.py`, which is expected to fail.
