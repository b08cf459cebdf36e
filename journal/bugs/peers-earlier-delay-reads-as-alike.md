# peers-earlier-delay-reads-as-alike

Fixed. Found by a model that made `tests/agent/never_ordinary_test.cpp` want the late rank itself, and not only its op.

**How it showed.** With no fault, one rank's delay was saved as "all ranks did alike", so nobody was charged. In 600 generated jobs that befell 24,102 of 1.5 million named delays.
It needs few peers, and one of them late in the same op of the step before.

**Cause.** A peer's runs count as at the same time from one delay's length before the late run. Where steps are shorter than the delay, that reaches into the generation before.

**Fix.** A peer's late run of an earlier generation has no vote if the peer has run the op again since (`src/agent/walk/peers.cpp`).

**Test.** `NeverOrdinary.NorInJobsInWhichOneOnceWas`, with no hardship.
