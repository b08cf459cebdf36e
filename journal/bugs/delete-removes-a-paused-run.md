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
stopped process answers TCP's probes, and a dead host is given up after 10 s. A job that is suspended together with
its own collectors still looks killed, and so does a run that is cut off for longer.

## Test

`test_delete_refuses_a_run_that_is_suspended` in tests/e2e/test_operating.py.
