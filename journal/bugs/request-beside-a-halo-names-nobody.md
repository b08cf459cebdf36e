# request-beside-a-halo-names-nobody

Fixed. Found by a model that read public reports.

**How it showed.** One `MPI_Waitall` waits for a halo and for a generalised request. When that request was late, the cause was `unknown`.

**Cause.** A call's time was its rank's own only if it awaited nothing else.

**Fix.** So is what is left of such a wait once all peers have posted, unless a peer's pause or a slow link explains it.

**Test.** `test_a_request_of_the_programs_own_beside_a_halo_is_its_ranks_time` in `tests/e2e/test_uneven_work.py`, on real processes.
