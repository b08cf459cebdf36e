# One dead agent lost the rest of the run

Fixed. Found by a model testing 4885796.

**How it showed.** After a kill, nothing more was saved on any host, and the rest stayed `pending`.

**Cause.** Agents were started only in `MPI_Init`, and each reduction awaits every child.

**Fix.** A keeper starts a successor ([agent-recovery.md](../agent-recovery.md)).

**Test.** `tests/history/night.py`, and `Recovery.AKillAtAnyPointCostsNoGenerationAtFortyASecond` in `tests/agent/recovery_test.cpp`.
