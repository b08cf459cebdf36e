# finalize-in-a-handler-hangs

Fixed by a model. Found by another, testing 359bbbf8.

**How it showed.** Under Open MPI, all ranks get a warning signal whose handler calls `MPI_Finalize` and exits, while some wait in a blocking call. Alone the job mostly ends with 0. Under lastin it hung, with threads or over TCP, in 5 of 5 jobs each.
The standard does not allow that in a handler, but programs do it.

**Cause.** The handler has interrupted the transport, which is guarded against re-entry, so that rank moves no more messages. Open MPI's own last meeting goes through PMIx. lastin's goes through MPI, and waited for as long as agents lived and no rank had left.

**Fix.** A rank says in its timeline that it finalizes from a signal's handler inside another call. Its agent tells all others, and they let their ranks off the meeting as they do when one has left. The library's own last meeting then stands in, so a rank that is late is not cut off.

**Thought through, and not built.**

| Way | Why not |
| --- | --- |
| A time limit for such a rank | The others would still wait for it. |
| It does not begin the meeting | Where its messages do move, the job would need its agents, and today it does not. It was [built later](finalize-in-a-handler-still-hangs.md) for a rank that holds a lock. |

**A bug in the fix.** At first any call that seemed to be under way counted. A model that tested it found that a caught error then cost a late rank 5 s, which `test_a_caught_error_calls_off_no_last_meeting` now holds. So the stack had to show a signal too, which [missed a jump](finalize-after-a-jump-hangs.md) and [left the 5 s](regress-finalize-in-a-handler-costs-5-s.md) for a real signal.

**Cost.** Agents have one more kind of message, which those of 0.4.0 refuse.

**Left.** With no agent, the ranks wait for the node timeout. A call that lastin does not wrap is not known to be under way. Open MPI can hang here alone too.

**Test.** `test_a_handler_that_finalizes_inside_a_call_ends_the_job` in `tests/e2e/test_mpi_harmless.py`. Its program stands in for the guard, since a real signal meets that only in most jobs.
