# Smaller faults of the store

Partly fixed. Found by a model testing 1593be0.

**How it showed.** A crashed store that was copied read-only without its `-shm` files gave status 3. So did a wrong
key while one collector was down. `recover` into the wrong store left an open run there. A failed `delete` on a full
disk left thousands of drafts. A caller of another protocol version looked like an outage.

**Cause.** In that order: SQLite wants to map that file; all collectors had to refuse; `recover` wrote before it
looked; a draft was not removed after an error; the collector closed the connection without a word.

**Fix.** The log's index is then kept in memory; all but one refusing is enough; it looks first; the draft is
removed; the collector logs the version and answers with its own.

**Still open,** for lack of time: a replaced collector that is back at its old address gives status 3 with one more
down. Nothing is said at the start on a nearly full disk. A killed job's key outlives a later `lastin run -n`. A run
whose naming row is lost on all three disks cannot be read, though `verify` names it.

**Test.** The first two have tests in `tests/e2e/test_store_evidence.py`. The other three have none.
