# coupled-delay-blames-the-waiter

Open. Found by a model testing the fixes after 535f446.

**How it showed.** An atmosphere rank loses 12 ms early in a coupling interval, so the ocean waits at the next coupling. That step of the ocean blames a healthy ocean rank for "couple (seldom run)", and does not name the late rank. With a longer delay, the healthy steps of the atmosphere are put on all ranks.

**Cause.** The walk ends at the previous trigger of the ocean, before it reaches the delay. `src/agent/walk/seldom_work.cpp` then explains the generation by healthy ops. A second walk does begin, but goes back only to the previous generation that ended at the same place, which is the step before.

**Tried, and undone.** The second walk went back to the start of the barrier's last slow generation. That found the delay, but also old ones that earlier steps had had in full ([regress-earlier-delay-puts-coupled-step-on-healthy-op](regress-earlier-delay-puts-coupled-step-on-healthy-op.md)). The right bound is likely the previous coupling, which the recorder does not know.

**Test.** `test_a_delay_early_in_a_coupling_interval_is_the_waiting_steps_cause` in `tests/e2e/known/test_mpi_models.py`, which is expected to fail.
