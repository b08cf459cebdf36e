# deep-wrappers-merge-calls

Fixed. Found by a model testing f195e2d.

**How it showed.** The executable calls MPI through five wrappers of its own. A step's check and its solver's sums were then one call, so there were 800 steps for 200.

**Cause.** A call was known by its five innermost frames, unless those were a shared library's.

**Fix.** It is known by [its whole stack](../whole-stacks.md).

**Test.** `test_calls_through_the_same_wrappers_are_told_apart` in `tests/e2e/test_mpi_call_sites.py`.
