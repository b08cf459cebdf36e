# solver-time-goes-to-the-first-step

Fixed. Found by a model testing 535f446.

**How it showed.** Its trigger: an ocean model's usual step: 30 ms of dynamics, and then a solver with iterations under 1 ms, each a product, a halo and a sum. The solver's first generation holds the dynamics.
The first step's dynamics, which ran once for 30 ms, get 180 to 630 ms, and the solver's products lose as much: 49 ms for 560 at worst. Later dynamics can gain too, as 6.8 s for 6.0 in 1,500 steps.
It showed in 3 of 3 runs, each in its first job, and with 20 iterations in 2 jobs of 4. The control has a sum before the solver.

**Cause,** as read from the code of that commit: before a place has a baseline, all its generations are samples, also the long first one. Those stand in for the unwalked iterations, by time (src/agent/walk/path_account.cpp:84-86, 105; src/agent/reduce/column_recorder.cpp:286).

**Fix.** Generations that were walked before their place had a baseline are kept apart, and stand in for others only if they prove to be under twice the usual length.

**Cost.** None that was measured.

**Test.** `OfASolverKeepTheirTimeOnThePath` in `tests/agent/healthy_ops_test.cpp`.
