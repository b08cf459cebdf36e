# stopped-host-in-a-local-collective-is-unnamed

Open, with no test. Found by a model testing the fix for [stop-of-all-ranks-blames-one](stop-of-all-ranks-blames-one.md). 359bbbf8 has it too.

**How it showed.** Two hosts each make sums on a communicator of their own, and then one in the world. One host's ranks are stopped for 0.7 s. In 4 of 45 stops, the cause was "a wait of unknown cause". Before that fix it was 12 of 45.

**Cause,** as read from the code. Only the call's peers are asked. All of those were stopped, so `sole_pause` takes it for a stop of all.

**Not tried.** It depends on where in the call the stop falls, which a test on real processes cannot place. No simulated case was built.
