# regress-called-off-meeting-kills-the-agent

Fixed by a model. Found by another, testing the fixes of [finalize-in-a-handler-hangs](finalize-in-a-handler-hangs.md) and [finalize-after-a-jump-hangs](finalize-after-a-jump-hangs.md), which caused it. No release had it.

**How it showed.** With Open MPI's `async_mpi_finalize`, one rank finalized after an interrupted call, and the others worked for 15 s more. The run read `incomplete`, with 99 of 151 generations, and the agent was said to have hung.

**Cause.** A meeting that is called off counts on the library's own, and with that setting there is none. So the early rank waited 10 s for an agent whose other ranks still worked, and killed it.

**Fix.** The probe reads that setting. The early rank then leaves a running agent alone. Over TCP the late ranks went on to send to it, and Open MPI warned of a failed connection, so with that setting a rank that has been let off sends nothing.

**Left.** The early rank still waits those 10 s.

**Test.** `test_an_interrupted_rank_that_finalizes_alone_leaves_the_agent_to_the_others` in `tests/e2e/test_mpi_harmless.py`.
