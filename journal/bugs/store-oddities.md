# Smaller faults of the store

Fixed. Found by a model testing 1593be0.

**How it showed.** A crashed store that was copied read-only without its `-shm` files gave status 3. So did a wrong
key while one collector was down. `recover` into the wrong store left an open run there. A failed `delete` on a full
disk left thousands of drafts. A caller of another protocol version looked like an outage.

**Cause.** In that order: SQLite wants to map that file; all collectors had to refuse; `recover` wrote before it
looked; a draft was not removed after an error; the collector closed the connection without a word.

**Fix.** The log's index is then kept in memory; all but one refusing is enough; it looks first; the draft is
removed; the collector logs the version and answers with its own.

**Test.** The first two have tests in `tests/e2e/test_store_evidence.py`. The others are held by `Evidence.RecoveryIntoTheWrongStoreLeavesNothingThere`,
`JobDamage.AReaderThatCannotWriteDoesNotCallALoneAdditionSaved` and `Daemon.ACallerOfAnotherProtocolVersionIsToldThisOnes`.

## Four more

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A run whose naming row was lost on all three disks could not be read. | Each disk had it once, in the same page. | A spare row among the entries, which a collector takes at a start after damage, or when `verify` finds entries with no name. | `test_a_run_outlives_the_rows_that_name_it_on_every_disk` |
| With a replaced collector back at its old address, one more down gave status 3. | It and the true one outdid each other's incarnation for ever, and each had to catch up again. | One that is outdone stops being sure, and takes a later incarnation only once a peer calls it. Nobody calls the old one. | `test_a_replaced_collector_that_is_back_at_its_old_address_stands_aside` |
| Nothing was said at the start on a nearly full disk. | The collectors said it only in their logs. | The launcher names a folder with under 2 MiB free. | `test_a_store_that_is_nearly_full_is_named_at_the_start` |
| A killed job's key outlived a later `lastin run -n`. | Only a launcher that made such a folder looked for old ones. | Each one that records does. | `test_a_killed_jobs_key_goes_with_the_next_run_of_any_kind` |

**Cost.** Two more rows a run and one a barrier. Runs that are stored already get no spares. A log whose entries have a gap is not taken from its spare,
since the rest would read `pending`. Making up a name instead was rejected: saved answers would change. A collector whose clock went back waits for a peer's call, a second at most.
