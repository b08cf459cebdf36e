# `verify --repair` stops at the first job that it cannot mend

Fixed. Found by a model testing 1593be0.

## How it showed

A store held a live job that had lost a collector, and a later job that had ended and lost a file. `verify
--repair` said only that the first "is still being recorded into", and the second stayed unmended. With the
first job's collector alive, the second is mended.

## Cause

`rebuild_job_disk` throws, and the loop over runs in src/cli/verify.cpp catches nothing. By the code, a job
with an entry that is damaged in every copy, or one in another user's folder, blocks the later ones for good.

## Fix

It goes on with the other runs, and ends with the first such error.

## Test

`test_repair_goes_on_past_a_job_that_it_cannot_mend` in tests/e2e/test_operating.py.
