# status-shows-dead-collector-up

`status` showed a job's dead collector as `up` while an older job recorded into the same store.

Fixed. Found by a model testing 1593be0.

## How it showed

The dead one's row had its own file's name and the older job's figures.

## Cause

The newest job with a fresh status was chosen for each slot apart.

## Fix

`status` asks for each open run's own collectors, shows them all, and judges each barrier by those of its run. One that has not ended
and gives no sign of life is `down`.

At first every job's had the `kind` `collector`, which version 0.1's manual keeps for the newest job's. A script that followed it
then took an older job's dead collector for its own. The others are now `older_collector`.

## Test

`test_each_job_shows_its_own_collectors` in `tests/e2e/test_status_of_jobs.py`.
