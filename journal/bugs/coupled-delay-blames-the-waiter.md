# coupled-delay-blames-the-waiter

Fixed. Found by a model testing the fixes after 535f446.

**How it showed.** An atmosphere rank loses 12 ms early in a coupling interval, so the ocean waits at the next coupling. That step of the ocean blames a healthy ocean rank for "couple (seldom run)", and does not name the late rank. With a longer delay, the healthy steps of the atmosphere are put on all ranks.

**Cause.** The walk ends at the previous trigger of the ocean, before it reaches the delay. `src/agent/walk/seldom_work.cpp` then explains the generation by healthy ops. A second walk does begin, but goes back only to the previous generation that ended at the same place, which is the step before.

**Tried, and undone.** The second walk went back to the start of the barrier's last slow generation. That found the delay, but also old ones that earlier steps had had in full ([regress-earlier-delay-puts-coupled-step-on-healthy-op](regress-earlier-delay-puts-coupled-step-on-healthy-op.md)). The right bound is likely the previous coupling, which the recorder does not know.

**Fix,** by a model. The recorder does not know the previous coupling, but the waiting rank's timeline does. Where a second walk leaves the members, it looks up that rank's last message or collective with the same peer before this generation (`previous_coupling` in `src/agent/walk/walker.cpp`), and goes back at least so far.
On four real ranks, a delay in the second of eight steps was on all of the other component or `unknown`, and is now the late rank's. That was so with an exchange of all ranks, one of the roots, a sum over the world, and messages one way, in marked and in guessed steps.

**Cost.** A second walk reads up to a ring of the waiting rank's entries, and follows a whole interval of the other component.

**Left.** If the previous coupling has been overwritten, the walk goes back only as far as the waiting rank's entries do. Output that all of a component's ranks write is no delay of any op: [early-coupled-output-is-not-named](early-coupled-output-is-not-named.md).

**Test.** `ACoupledModelsDelayIsTheCauseWhereverInTheIntervalItLies` in `tests/agent/walk_test.cpp`.
