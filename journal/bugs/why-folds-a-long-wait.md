# why-folds-a-long-wait

`why` folded a wait of 198 ms out of its text.

Fixed. Found by a model testing 1593be0.

## How it showed

The line for the folded links gave only their ops' time. It was first seen at e055d2c.

## Cause

Links were chosen by excess alone, which neither a wait nor a long but usual op has.

## Fix

A link that is over a fifth of the chain, with its wait, is always shown. A fold's line gives its waits too.

## Test

`test_why_folds_no_long_wait_away` in `tests/e2e/test_viewer_figures.py`.
