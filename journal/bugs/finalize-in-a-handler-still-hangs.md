# finalize-in-a-handler-still-hangs

Fixed by a model. Found by another, testing the fix of [finalize-in-a-handler-hangs](finalize-in-a-handler-hangs.md).

**How it showed.** With threads over TCP, a signal fell in a tight loop of `MPI_Allreduce`, and its handler finalized. 11 of 16 jobs hung, against 4 of 40 alone.

**Cause.** The signal came while Open MPI held a connection's lock. lastin's first meeting then sent on that connection, and the thread waited for itself.

**Fix.** With threads, a rank whose stack shows that it was interrupted in `mca_btl_tcp_endpoint_send` does not begin the meeting. Its agent lets the others off.

**Cost.** Such a job ends about 0.1 s later, and needs its agents for that.

**Left.** After a jump the stack shows no such send. Open MPI can hang here alone, and with threads so can UCX. The tight loop hung in 4 of 45 jobs with the fix and 3 of 60 alone, each time as the library closed a connection.

**Test.** `test_a_rank_that_finalizes_after_an_interrupted_call_holds_up_none[locked]` in `tests/e2e/test_mpi_harmless.py`, whose signal always comes under that lock.

**A first fix was too wide.** Any interrupted rank stayed out of the meeting, if it had threads and the layer `ob1`. Jobs whose messages would have moved then needed their agents, and a model that tested it hung them in two ways.

| Trigger | Hung | What changed |
| --- | --- | --- |
| The agent is stopped | 9 of 9 | A rank also continues its helpers when it stays out, and every 1.5 s while it waits. `test_a_stopped_agent_does_not_hold_up_an_interrupted_rank` holds that. |
| The recording has stopped, on several hosts | 10 of 10 | Only the narrower rule. Agents then pass no word on, so a job whose messages do not move still waits. |
