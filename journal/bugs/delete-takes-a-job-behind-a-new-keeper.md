# delete-takes-a-job-behind-a-new-keeper

Fixed by a model. Found by another, testing the fixes of [delete-takes-a-run-whose-helpers-restart](delete-takes-a-run-whose-helpers-restart.md). 0.4.0 has it too.

**How it showed.** A job's keeper was killed and replaced, its host's lowest rank left, and its collectors were killed with their wardens. The other rank went on, but the run read `incomplete`, and `delete` took it.

**Cause.** A collector's status names the first keeper and the lowest rank, and no keeper's successor.

**Fix.** A keeper that holds collectors' lifeline also holds a lock on the job's byte of the store's folder (`JobPresence` in `src/store/log/job_folder.h`).
Its agent and standby share it, and so does a keeper that either becomes. One that the ranks start takes it anew. A reader that sees the first keeper gone asks for that lock. No file has changed.

**Thought through, and not built.** A new keeper could make itself known to the collectors, by a lock on the lifeline. That fails if they are killed first, since none is left to name it.
A lock on the job's own folder needs an `open` after the hosts have agreed, where the folder may not show yet, and a silent store would hold up the agent.

**Cost.** A keeper has one more descriptor. A killed job whose first keeper is gone reads `incomplete` only once its last helper has left, which took 2 s.

**Left.** It does nothing where folders cannot be locked, or for a reader that comes by another mount whose locks are its own. If all helpers of a host are killed after a rank has left, none comes back, and [only the lowest rank is a witness](delete-takes-a-job-with-no-witness.md).

**Test.** `JobDamage.AJobWhoseNamedProcessesAreGoneLivesWhileOneShowsItsPresence`, and the case with a new keeper of `test_a_job_with_no_collectors_is_not_deleted_when_its_first_rank_leaves` in `tests/e2e/test_store_evidence.py`.
By hand, it also held for a keeper that came from the agent, and for one that the ranks started, whether the collectors were killed with the helpers or later.
The test first killed only the keeper. ThreadSanitizer ended the fork of the agent that replaced it, so it now kills the agent too.
