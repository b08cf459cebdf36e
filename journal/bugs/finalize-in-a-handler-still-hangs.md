# finalize-in-a-handler-still-hangs

Fixed by a model. Found by another, testing the fix of [finalize-in-a-handler-hangs](finalize-in-a-handler-hangs.md).

**How it showed.** With threads over TCP, a signal fell in a tight loop of `MPI_Allreduce`, and its handler finalized. 11 of 16 jobs hung, against 4 of 40 alone.

**Cause.** The signal came while Open MPI held a connection's lock. lastin's first meeting then sent on that connection, and the thread waited for itself.

**Fix.** With threads and the layer `ob1`, a rank whose call was interrupted does not begin the meeting. Its agent lets the others off. `ob1` drops their messages in silence. UCX would [warn of them](regress-finalize-in-a-handler-costs-5-s.md), so there the rank takes part as before, and so does one whose agent has gone.

**Cost.** Such a job ends about 0.1 s later. If another host's agent is gone or out of reach, its ranks wait for the node timeout, even where messages would have moved. The probe reads the layer's name from a variable of Open MPI's, whose layout is the same in 4.1 and 5.0.

**Left.** Open MPI can hang here alone, and with threads so can UCX. The tight loop hung in 7 of 60 jobs with the fix and 3 of 60 alone, each time as the library closed a connection.

**Test.** `test_a_rank_that_finalizes_after_an_interrupted_call_holds_up_none[locked]` in `tests/e2e/test_mpi_harmless.py`, whose signal always comes under that lock.

**A bug in the fix.** A model that tested it stopped the agent first. No rank was then let off, and the job hung in 9 of 9 tries, where it had ended before. Now a rank continues its helpers when it stays out of the meeting, and every 1.5 s while it waits in it. `test_a_stopped_agent_does_not_hold_up_an_interrupted_rank` holds that. An agent that a debugger holds still keeps such a job waiting.
