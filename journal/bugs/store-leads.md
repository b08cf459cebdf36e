# Suspicions about the store

Read in the code by a model testing 1593be0.

| Suspicion | Outcome |
| --- | --- |
| `verify` does not check the host, identity or summary rows. | Hosts: [fixed](verify-skips-host-names.md). The other two hold no record, and one that fails its checksum counts as absent. A collector writes its identity again at its start and its summaries in its scrub, and readers meanwhile use the entries. |
| `delete` or `--repair` acts on a job that is suspended, or whose clock is behind. | True, and [fixed](delete-removes-a-paused-run.md). |
| A launcher's note races a `delete`. | True: both replaced the job's `run` file, so the run could come back with no files. Each now looks again after its write. `JobDamage.ALaunchersNoteDoesNotUndoADeletion` shows it. |
| After a failed sync, only the last frame of a commit with an index is written again. | True. The next writer now begins at the last commit. `AppendDiskTest.AFailedCommitIsWrittenAgainEvenIfAnIndexFollowsIt` shows it. |
| A hung store blocks a job's start. | The launcher tries the folder through a child, and [goes on without it](hung-store-hangs-launcher.md). |

These are from [the test of the operator's tools](../testing/store-and-operator.md).

| Suspicion | Outcome |
| --- | --- |
| A job's file that root repairs or adds under `umask 077` is closed to its owner. | True. New files now get the owner and mode of the `run` file. `JobDamage.WhatAReaderOrARepairAddsIsOpenToTheJobsReaders` shows it. |
| A `delete` that is killed between its mark and its removals leaves the files for good. | True. The next `delete` in that store removes them. `test_an_interrupted_deletion_is_finished_by_the_next` shows it. |
| `delete` holds a job's files open while it removes them. | No longer: they are closed after each request. |
| A failed read of the `run` file counts as an absent file. | No longer: it throws. |
| A store is removed under a live run, and another run starts in it. | Tried three times. The new run had all its generations in three whole copies. The old one, whose records were removed, saves no more and reads `incomplete` until it ends. Its collectors shared the new files without the folder's lock, which is [fixed](removed-store-gets-two-writers.md). |
| With 64 collectors and a shuffled list, readers give status 3. | Not seen again, in 40 commands on two cores. |
| `verify --repair` gives up on a file of gigabytes, and `--listen 0.0.0.0` errs with `ip_nonlocal_bind`. | Not tried. The first fails aloud, and a named `--listen` avoids the second. |
| A reader that copies an entry marks a disk of format 1 as format 2. | Left. It changes no answer, and only keeps the oldest release from reading that disk again. |
