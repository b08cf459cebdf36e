# hosts-run-stays-open

A `--hosts` run that left a file stayed `open`, and `--follow` never ended.

Fixed. Found by a model testing 1593be0.

## How it showed

One of a job's collectors was killed, and both launchers exited with 0.

## Cause

With several launchers and status 0, none left a note, and the closing entries were in the file.

## Fix

That of [unclosed-hosts-run-stays-open](unclosed-hosts-run-stays-open.md): the first launcher leaves the note once all have ended.

## Test

That bug's.
