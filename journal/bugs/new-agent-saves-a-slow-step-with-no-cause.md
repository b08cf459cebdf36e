# new-agent-saves-a-slow-step-with-no-cause

Open, with no test. Found by a model in the last check, at 5b859131. 359bbbf8 has it too.

**How it shows.** A marked job on four hosts has 480 steps of 300 exchanges each, and one rank is 90 ms late in every 17th. Rank 0's agent is stopped at step 110, and lastin replaces it in `MPI_Finalize`.
Step 289, among the first that the new agent saves, has no cause, and `why` may call its generation of 100 ms "short and ordinary". It should read `dropped`. That showed in 6 of 6 runs, and not when the agent was continued, or killed at step 470.

**Cause,** as read from the code: `ColumnRecorder` drops a generation whose path was overwritten only if it is unusual against a baseline, and the new agent has none for that place.

**Tried.** No fix. Three simulated forms did not show it: a delay in one op, one spread over 300 ops, and an agent that was away from the first steps on. They lacked the real program's marks, overlap and remade communicators.
On real processes it needs a late step just at the edge of what the rings still hold, which a test cannot yet place.
