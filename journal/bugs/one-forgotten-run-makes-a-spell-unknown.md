# one-forgotten-run-makes-a-spell-unknown

Fixed. Found by `Peers.ThatHaveForgottenTheirRunsLeaveADelayUnknown`, on 5 of 150 further seeds.

**How it showed.** On the runtime, hundreds of like runs that all nodes were late in read `unknown`, for up to 0.9 s.

**Cause.** The whole cause was `unknown` if the peers had forgotten its worst run, though they had answered about many others of that size.

**Fix.** A cause of over 32 runs is only sampled anyway, so its worst run is divided like a judged one of its size.

**Left.** In one of those seeds a spell of 84 ms is still `unknown`.

**Cost.** None.

**Test.** `Seeds/Peers.ThatHaveForgottenTheirRunsLeaveADelayUnknown` in `tests/sim/peers_test.cpp`, with `LASTIN_SEEDS=150`.
