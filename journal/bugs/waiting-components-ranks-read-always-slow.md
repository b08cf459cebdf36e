# waiting-components-ranks-read-always-slow

Fixed. Found by a model testing the fixes after 535f446.

**How it showed.** In a healthy coupled job with marked steps and halos, the quicker component waited at a coupling in every fourth step. `top --by rank --component air` charged its two ranks 7 to 10% of the run each, for the op after the coupling, which took its usual time on both. With a plain `MPI_Sendrecv` and no halos it did not show.

**Cause.** The op after the coupling begins at another call than the step's usual one, so `src/agent/walk/seldom_work.cpp` took it for seldom work, and charged it with its whole length. The first guess, that the step's judge did it, was wrong.

**Fix.** What the usual op that ends at the same call takes is no part of seldom work. That had been changed for another bug by the time this one was traced: with the change undone, the test charges the waiting ranks 640 ms.

**Cost.** [regress-coupled-output-partly-unknown](regress-coupled-output-partly-unknown.md).

**Test.** `AfterACouplingAreNoSeldomWorkOfTheRanksThatWaited` in `tests/agent/healthy_ops_test.cpp`.
