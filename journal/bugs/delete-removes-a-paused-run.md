# `delete` removes a run that is suspended

Fixed. Found by a model testing 1593be0.

## How it showed

A one-machine run was suspended with SIGTSTP, as Ctrl-Z does. Its launcher and collectors were alive, and it
had 298 saved generations. `lastin delete --run live` printed "Deleted run" and exited with 0. Before the
signal, the same command was refused. docs/collectors.md says that it is refused while the run is recording.

## Cause

`delete_run` in src/store/reader/admin.cpp refuses only if some root's heartbeat is under 1.2 s old. It takes
a silent root for a dead one, though `status` itself says "paused, cut off or dead". A run whose launcher died
must stay deletable, so a fix needs other evidence or a flag. By the code, a root that is cut off has the same
effect, and so has a job's status file that looks 4 s old by the reader's clock.

## Fix

A collector reports each run that still has a connection open, and `delete` refuses such a run. The kernel of a
stopped process answers TCP's probes, and a dead host is given up after 10 s. A run that is cut off for longer looks killed.

A job's own collectors each hold a lock on their status file, and `delete` and `verify --repair` refuse while one is held.
They also watch that file for a change, in case its host's clock is behind.

That first fix still removed a suspended job if the reader saw no locks. So the status file now names the collector's process, which
settles it on that machine. Elsewhere a suspended job leaves just the files that a killed one does. There `delete` gives status 3, unless the run has a note,
its logs are closed or one of its collectors has ended. Why the ports are not probed is in [wholly-killed-run-stays-open](wholly-killed-run-stays-open.md).

`verify --repair` still goes ahead there. It removes nothing, and a collector that wakes counts no commit to a file that has lost its name.

## Cost

A job that was killed whole, launcher included, is deleted from another machine by removing its folder, which the error names.
Jobs that 1593be0 recorded name no process, and are deleted on their silence as before.

## Test

`test_delete_refuses_a_run_that_is_suspended` in tests/e2e/test_operating.py, and
in tests/e2e/test_killed_jobs.py `test_a_follower_ends_with_a_job_that_was_killed_whole`,
`test_with_no_locks_a_suspended_job_is_told_from_a_killed_one` and `test_delete_spares_a_silent_job_that_it_cannot_see`.
