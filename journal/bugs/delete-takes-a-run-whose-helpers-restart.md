# delete-takes-a-run-whose-helpers-restart

Fixed by a model. Found by another, testing 359bbbf8.

**How it showed.** A live MPI run read `incomplete`, and `delete` took it with no `--force`:

1. In a job with its own collectors, 4 s after all of lastin's processes were killed on each host. The ranks had started new agents by then.
2. With standing collectors and a preload by hand, once no agent had been there for 10 s: its keeper was stopped, or waited after kills for lack of memory.

**Cause.** Both proofs of death were older than the helpers' restarts. The first was that each collector is gone with the process that started it, which is the first keeper. The second was that nothing of the run is connected, and only the agent ever was.

**Fix.** A job's collector names both the keeper and its host's lowest rank, which holds its lifeline too. With no launcher, `lastin-note` stays connected as a launcher does. It resets those connections, so its own death proves nothing.

**Thought through, and not built.** Naming only the rank. A job can go on, or hang, behind a dead one, and there the keeper is the better witness.

**A bug in the fix.** A model that tested it killed the collectors and wardens, and only then had the lowest rank leave. No collector could name the keeper again, and `delete` took the job. The first fix had named only one of the two at a time: see [its page](regress-delete-takes-a-job-behind-its-dead-first-rank.md).

Both fixes named only the first keeper, which left [one more case](delete-takes-a-job-behind-a-new-keeper.md).

**Cost.** `lastin-note` wakes once a second, and has a connection to each collector.

**Left.** Nothing starts a killed `lastin-note` again, so after that the second case is as it was. A reader in another PID namespace of the same machine takes the collectors' lost locks for the job's end, as before.

**Test.** `test_a_job_whose_collectors_and_helpers_were_killed_is_not_deleted`, `test_a_job_with_no_collectors_is_not_deleted_when_its_first_rank_leaves` and `test_a_job_with_no_launcher_is_not_deleted_while_it_has_no_agent` in `tests/e2e/test_store_evidence.py`.
