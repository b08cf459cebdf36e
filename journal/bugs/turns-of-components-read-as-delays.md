# turns-of-components-read-as-delays

Open. Found by a model while it mended [wrong-component-sets-the-pace](wrong-component-sets-the-pace.md).

**How it showed.** Two healthy components take turns, and one takes several steps in its turn. `top --by op` charges the other's regular work as `seldom run` or as waits of unknown cause: over half of a run of 2.7 s.
If the other has one rank, `top --by rank` charges that rank with it. The components' gains are right.

**Cause,** as read from the code: only one generation in a turn waits, so it is longer than usual. `src/agent/walk/seldom_survey.cpp` takes the other's ops for seldom run if they run in under half as many generations,
and `src/agent/walk/seldom_work.cpp` makes the rest `unknown`.

**Test.** `test_a_wait_for_another_components_turn_is_no_unknown_delay` in `tests/e2e/known/test_simulated_figures.py`, which is expected to fail.
