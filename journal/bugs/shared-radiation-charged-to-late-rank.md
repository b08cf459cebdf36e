# shared-radiation-charged-to-late-rank

Fixed. Found by a model testing b8ab7e0.

## How it showed

All ranks had 30 ms of radiation, and one that was 40 ms late besides was charged 70.

## Cause

Peers counted only if they had half of the late rank's excess.

## Fix

If three quarters were late at all, what the quickest of those lost is common.

## Test

`ARankIsChargedOnlyWhatItHadBeyondADelayOfAll` in `tests/agent/walk_test.cpp`.
