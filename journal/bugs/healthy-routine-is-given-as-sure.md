# healthy-routine-is-given-as-sure

Open. Found by a model testing or reading 535f446, or a commit before it, and reproduced by another.

**How it showed.** In 2 of 10,000 simulated ops with delays, the stack is a healthy routine's and is given as sure.

**Cause.** `place_delay` in `src/agent/stacks/delay_place.cpp` guesses from few samples. It is what [early-delay-has-later-stack](early-delay-has-later-stack.md) left.

**Looked at.** Of 12 such ops in 40,000, ten rest on one sample of a brief routine that no usual sample has. One sample is also all that a true delay of 40 ms may get.

**Test.** `test_a_healthy_routine_is_never_given_as_sure` in `tests/e2e/known/test_simulated_figures.py`, which is expected to fail.
