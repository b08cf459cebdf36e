# slow-start-says-recording-stopped

Fixed. Found by a model testing 359bbbf8.

**How it shows.** A keeper is stopped for 12 s between the agents' meeting and the end of `MPI_Init`. All is saved, but the job ends with "recording has stopped: the agent ... died". It showed in 5 of 5 runs.

**Cause.** The rank goes on after 10 s, so the keeper's handover stays unread on its socket. At the end, the rank looked for the agent's last word only behind words of another kind.

**Fix.** It passes over the handover too. Its files are not taken, so that host's ranks cannot restart their helpers, as before.

**Test.** `test_a_keeper_that_outlasts_mpi_init_is_not_called_dead` in `tests/e2e/test_mpi_stages.py`. It failed without the fix. A first form stopped the keeper at the handover itself, which is one call too late, and passed without it.
