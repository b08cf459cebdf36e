# Readers leave a collector's files untouched

**Problem.** Readers of a one-machine store opened its three databases with SQLite. Even read-only, SQLite makes, cuts, maps and rewrites the log's index, and trusts locks to say when it may.
Six bugs came of that, from [lost records](bugs/remote-reader-destroys-saved-records.md) to [a dead server](bugs/serve-dies-as-copy-is-renewed.md).

**Options.** Only the last was built. The others failed on paper.

| Option | Why not |
| --- | --- |
| Ask the collectors while they run | Colleagues have no key, and a suspended collector gives no answer. Whether one runs is again a matter of locks. |
| `readonly_shm=1` | It still maps the index while a writer is seen, needs both side files, and guards a read by locks that a mount may keep to itself. |
| A private index (`unix-none`, exclusive mode), opened for each question | It reads the whole log each time, makes a log that is missing, and removes that of a file that a copy has just emptied. |
| Put one commit together, and check afterwards that it held | Chosen |

**How.** `DatabaseImage` reads the log's frames as SQLite's recovery does, and goes on from where it was. SQLite gets the result as an immutable file, through a VFS that can reach no other.
The writer changes a page of the main file only by copying it from the log. So a read was good if the log has not started over, and has no later version of a page that came from the main file.
Where no writer is seen, the main file's size and times must be the same too, which covers a copy that is being renewed.

A commit shows in the log before it is synced. A reader that sees the writer's lock stops at the count in the index, which it reads without a mapping. Any other syncs the log itself.

**Writers.** No test can show that a mount's locks are shared, so the disks are written only from a local file system. A file that says "recording" would outlive each crash, and be copied with the store.

**Wrong guesses.** The first check took any later frame with the log's salt for a commit. The frames behind a torn or damaged one then overtook every read for ever.
A reader's `close()` drops all of its process's POSIX locks on that file, so a test with the writer in the same process must hold the index's lock in its place.

**Cost.** About a dozen more system calls for each question to a disk, and a new connection whenever a commit has come. Readers no longer hold up a collector's checkpoint.
