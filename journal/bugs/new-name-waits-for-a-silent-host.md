# new-name-waits-for-a-silent-host

Open. Found by a model testing the fixes after 0.3.0.

**How it shows.** One host's agent is stopped. Ranks of the other host then name a communicator of their own, and meet on it. Nothing of it is saved until that agent is back, or for 30 s.
By the code, the wait has no limit while the silent host is rank 0's. Nothing is lost unless the agents are killed meanwhile, or the barrier's buffer fills.

**Cause.** Of several communicators that get one name at one time, each is called `NAME.rankN`. Only the silent host knows whether it has such a rival (`src/agent/reduce/name_registry.cpp`), and a log's name is final with its first record.

**Weighed, and not built.** Deciding sooner makes a fault change the name, which that wait [was added to stop](../what-a-successor-knows.md). Saving under the made name, with the given one as a later fact, needs aliases in the store and in every reader.

**An attempt that failed: decide after a second.** A model built it, and the test below passed. But `InAnOutage.CommunicatorsAreNamedByWhenTheirRanksNamedThem` failed: the two halves of a split were `column` and `column.rank2`, so a question about `column.rank0` found no barrier. It was undone.

**Why no other limit works.** Until the silent host speaks, a job in which it has a rival and one in which it has none look the same to all others. The log is `NAME.rankN` in the first and `NAME` in the second.
So a record that is saved meanwhile has the wrong name in one of them, unless names can change in the store, which is a new format.

**Test.** `test_a_communicator_that_is_named_during_another_hosts_outage_is_saved` in `tests/e2e/known/test_lost_records.py`, which is expected to fail.
