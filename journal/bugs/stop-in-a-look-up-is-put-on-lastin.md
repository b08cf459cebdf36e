# stop-in-a-look-up-is-put-on-lastin

Open. Found by a model testing or reading 535f446, or a commit before it, and reproduced by another.

**How it showed.** Rank 1 is stopped for 600 ms while the probe unwinds a new stack. In most jobs the cause is "lastin itself", and no rank is charged.

**Cause.** The probe cannot tell the stop from a sleep of its own (`src/timeline/lane_writer.h`). It is what [look-up-put-on-the-rank](look-up-put-on-the-rank.md) left.

**Tried.** Taking a stop that the watchdog has seen out of the probe's own work mends those jobs. But in others the watchdog saw no stop, probably since it was awake for the look-up's alarm, so that was undone.

**Test.** `test_a_stop_in_the_look_up_of_a_call_is_the_ranks` in `tests/e2e/known/test_culprits.py`, which is expected to fail.
