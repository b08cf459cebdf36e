# world-callback-not-recorded

Open. Found by a model testing the fixes to the MPI probe. 1593be0 has it too.

**How it showed.** Under Open MPI, collectives in a delete callback of an attribute of `MPI_COMM_WORLD` were no generations, and
nothing was said.

**Cause,** not confirmed. The recording ends in an attribute of `MPI_COMM_SELF`, which Open MPI deletes before the world's.

**Fix.** None was tried, for lack of time. It has no test.
