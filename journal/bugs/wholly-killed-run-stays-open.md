# wholly-killed-run-stays-open

A run stays `open`, and `--follow` never ends, if its launcher dies together with its nodes.

Open. Found by a model testing 1593be0.

## Cause

Only a closing entry or a launcher's note ends a run. Silence cannot, since a job that is suspended or cut off is silent too, and may go on.
`status` does say that the root is silent. No fix was tried.

## Test

`test_a_follower_ends_with_a_job_that_was_killed_whole` in `tests/e2e/known/test_killed_jobs.py`.
