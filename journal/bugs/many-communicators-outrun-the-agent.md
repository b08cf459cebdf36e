# Thousands of communicators outran the agent

Fixed. Found by a model testing 4885796.

**How it showed.** With 5,000 in use, `MPI_Finalize` killed the agent, and the last generations stayed `pending`.

**Cause.** Each barrier had a budget of its own, and each generation of a millisecond was walked, over the calls of all the others.

**Fix.** One budget for the agent (`src/agent/reduce/walk_budget.h`).

**Test.** `Overload.*` in `tests/agent/recovery_test.cpp`.
