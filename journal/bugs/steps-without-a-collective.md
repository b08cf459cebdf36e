# steps-without-a-collective

Fixed where the program or the reader tells the steps.

**How it showed.** LAMMPS's melt as shipped has 5 steps for 250. Marked steps with no collective read `dropped`.

**Cause.** It makes collectives only to print, and a step needed a generation.

**Fix.** A marked step is walked from its mark, and `--step-at` can name any call: [steps-from-facts](../steps-from-facts.md). With neither, 50 steps and a printout look like one step with 50 sub-steps, so the answers say how many turns each step holds.

**Test.** `test_steps_need_no_collective` in `tests/e2e/test_mpi_steps.py`, and `test_it_says_when_its_steps_hold_a_loop_with_no_collective` in `tests/e2e/test_mpi_accounts.py`.
