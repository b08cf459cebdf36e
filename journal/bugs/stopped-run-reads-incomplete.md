# stopped-run-reads-incomplete

Fixed. Found by a model testing f195e2d. 1593be0 had told of the signal.

## How it showed

The launcher got SIGTERM, and the nodes exited with 0 without finishing. The note read "the nodes exited, but the last records did not reach the store", and nothing told of the signal.

## Cause

Since such a run gives status 0, the supervisor dropped its reason too.

## Fix

The launcher prints the signal, and the note has it. The state stays `incomplete`, or `ended` if the nodes did finish.

## Test

`test_a_run_whose_nodes_exit_well_at_a_signal_tells_of_the_signal` in `tests/e2e/test_signals.py`.
