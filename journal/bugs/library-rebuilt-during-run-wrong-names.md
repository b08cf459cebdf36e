# library-rebuilt-during-run-wrong-names

Fixed. Found by a model testing 1593be0.

## How it showed

A cause named a function that the job never ran.

## Cause

The agent looked the loaded library's addresses up in the file that had replaced it.

## Fix

A rank notes the kernel's name for the mapped file. The agent, having opened it, checks that no rank has that path
mapped as deleted. Otherwise it gives offsets.

## Test

`test_a_library_that_is_rebuilt_meanwhile_gives_no_wrong_names` in `tests/e2e/test_mpi_harmless.py`.
