# regress-finished-models-last-step-pending

Fixed. Found by a model testing the fix of [hung-step-reads-as-usual](hung-step-reads-as-usual.md), which caused it. No release had it.

**How it showed.** All marking ranks had finished their loop and waited in `MPI_Finalize` when another rank died. Their last step read `pending`.

**Cause.** A rank counted as finished only once all ranks had met in that call.

**Fix.** It counts as finished once it has entered the call.

**Cost.** None.

**Test.** `MarkedSteps.EndWithTheLastOneIfTheRanksWaitInFinalize` in `tests/query/unfinished_runs_test.cpp`.
