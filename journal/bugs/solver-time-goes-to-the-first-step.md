# solver-time-goes-to-the-first-step

Open. Found by a model testing 535f446.

**How it showed.** Its trigger: an ocean model's usual step: 30 ms of dynamics, and then a solver with iterations under 1 ms, each a product, a halo and a sum. The solver's first generation holds the dynamics.
The first step's dynamics, which ran once for 30 ms, get 180 to 630 ms, and the solver's products lose as much: 49 ms for 560 at worst. Later dynamics can gain too, as 6.8 s for 6.0 in 1,500 steps.
It showed in 3 of 3 runs, each in its first job, and with 20 iterations in 2 jobs of 4. The control has a sum before the solver.

**Cause,** as read from the code of that commit: before a place has a baseline, all its generations are samples, also the long first one. Those stand in for the unwalked iterations, by time (src/agent/walk/path_account.cpp:84-86, 105; src/agent/reduce/column_recorder.cpp:286).

**Test.** `test_a_solver_keeps_its_time_in_the_profile` in `tests/e2e/known/test_ops.py`, which is expected to fail.
