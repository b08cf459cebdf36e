# agree-counts-as-work

Fixed. Found by a model testing 4885796.

**How it showed.** One rank was late for `MPIX_Comm_agree`, and the answer was that all ranks did alike.

**Cause.** The calls of fault tolerance had no wrappers.

**Fix.** The three that wait for other ranks have: `MPIX_Comm_agree`, `MPIX_Comm_iagree` and `MPIX_Comm_shrink`.

**Test.** `test_a_wait_for_an_agreement_is_no_work` in `tests/e2e/test_mpi_waits.py`.
