# finalize-after-a-jump-hangs

Fixed by a model. Found by another, testing the fix of [finalize-in-a-handler-hangs](finalize-in-a-handler-hangs.md).

**How it showed.** Under Open MPI over TCP, a signal's handler left `MPI_Recv` by `siglongjmp`, and `main` called `MPI_Finalize`. 12 of 14 jobs hung in lastin's meeting. Alone, 13 of 115 hang.

**Cause.** The transport was still guarded against re-entry. But the meeting was called off only if the stack showed a signal, which told it from [a caught error](regress-caught-error-costs-5-s-at-the-end.md), and after the jump it shows none.

**Fix.** The probe stands in for error handlers, so it knows whether a call was left through one. Any other call that never returned counts as interrupted.

**Left.** A further recorded call between the jump and `MPI_Finalize` makes the probe forget the one that was left.

**Test.** `test_a_rank_that_finalizes_after_an_interrupted_call_holds_up_none[jump]` in `tests/e2e/test_mpi_harmless.py`.
