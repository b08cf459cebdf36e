# waiting-components-ranks-read-always-slow

Open. Found by a model testing the fixes after 535f446.

**How it showed.** In a healthy coupled job with marked steps and halos, the quicker component waited at a coupling in every fourth step. `top --by rank --component air` charged its two ranks 7 to 10% of the run each, for the op after the coupling, which took its usual time on both. With a plain `MPI_Sendrecv` and no halos it did not show.

**Cause.** Not traced. That op runs across the next mark, and seems to be taken for seldom work of the step that waited (`src/steps/step_judge.cpp`). Its chain shows it as usually 0 ns.

**Test.** `test_a_waiting_components_ranks_are_not_charged_their_usual_work` in `tests/e2e/known/test_hung_parts.py`, which is expected to fail.
