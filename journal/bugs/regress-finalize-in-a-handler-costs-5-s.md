# regress-finalize-in-a-handler-costs-5-s

Fixed by a model. Found by another, testing the fix of [finalize-in-a-handler-hangs](finalize-in-a-handler-hangs.md), which caused it. No release had it.

**How it showed.** Under Open MPI, all ranks finalize in a warning signal's handler. One was inside a call, and another came 0.3 s later. That one's `MPI_Finalize` took 5 s, not 0.06, and UCX printed a warning of unmatched messages.

**Cause.** Agents let the early ranks off the first meeting, but the library still did their part of it. So the late rank saw it end, went on to the second, and sent to and waited for ranks that had gone on.

**Fix.** The first meeting is an allreduce, and now carries whether any rank calls it off. Whoever sees it end knows that too, so no rank goes on alone, in whatever order the news arrives. The late rank takes 0.05 to 0.26 s.

| Other way | Why not |
| --- | --- |
| Look at the agent's word once more after the first meeting | Not built. A rank that hears later would still send. |
| The interrupted rank never begins the meeting | Built. It ended the wait, but UCX warned of the others' messages in 8 of 8 jobs, against 0 of 6 with the fix. |

**A wrong guess.** The finder's script still printed UCX's warning after the fix. That was for the program's own unfinished barrier, and shows alone too.

**Test.** `test_a_rank_that_finalizes_after_an_interrupted_call_holds_up_none[late]` in `tests/e2e/test_mpi_harmless.py`. It fails if the late rank sends, so it needs no clock.
