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
