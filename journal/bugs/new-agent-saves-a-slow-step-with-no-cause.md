# new-agent-saves-a-slow-step-with-no-cause

Fixed. Found by a model in the last check, at 5b859131. 359bbbf8 has it too.

**How it showed.** A marked job on four hosts has 480 steps of 300 exchanges each, and one rank is 90 ms late in every 17th. Rank 0's agent is stopped at step 110, and lastin replaces it in `MPI_Finalize`.
Step 289, among the first that the new agent saves, had no cause, and `why` could call its generation of 100 ms "short and ordinary". It should read `dropped`.
The model that fixed it found a worse form: such a step was put on a healthy neighbour of the late rank, as a pause in `MPI_Waitall`. Both need the late rank's marks to be overwritten, which crowded cores hasten.

**Cause.** There were three.

1. `ColumnRecorder` drops a generation whose path was overwritten only if it is unusual against a baseline. A persistent collective, or a communicator that is made anew in each step, cuts a backlog into parts of a few rows, so a place's first 19 had none.
2. A batch lists a place's usual time once. The whole backlog went into one batch, so none of its 200 steps' generations had a usual time, though the baseline was there from the 20th on.
3. A rank that slept through a wait is the cause if no peer shows why it waited. That was so even where a peer's marks for that time were known to be lost.

**Fix.** A walk that began late is judged by the baseline that there is when it comes back. A place's first baseline ends the open batch. Where a peer's marks are lost, sleep alone names nobody, so the cause is `unknown` unless the generation is dropped.

| Real jobs of 486, 493 and 520 steps, on three crowded cores | No cause | A healthy rank | `unknown` | Dropped |
| --- | --- | --- | --- | --- |
| Late steps from 289 on that lack their true cause, before | 3 | 2 | 3 | 0 |
| After | 0 | 0 | 3 | 5 |

**Tests.** In the order of the causes: `Recovery.ASlowGenerationWhosePathIsLostIsDroppedThoughItsBacklogComesInParts`, `ColumnRecorder.KnowsAUsualTimeThatItLearnsFromTheSmallPartsOfOneTurn` and `Recovery.ASleepingWaiterIsNotBlamedForAPeerWhoseMarksAreLost`. Each failed without its fix.

**Wrong guesses.** That the new agent has no baseline at all, and that the size of a message cuts the backlog up. Four simulated forms did not show it, since their rows came in one part and their ranks' marks were never overwritten.
