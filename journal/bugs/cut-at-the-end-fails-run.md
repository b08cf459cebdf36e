# cut-at-the-end-fails-run

Fixed. Found by a model that read b8ab7e0, and then shown in the simulator.

## How it showed

A cut of over a second began just before the root's word to stop. Under `srun` or `mpirun`, the other nodes then threw `RunFailed` after
`--node-timeout`, although all work was done and saved.

## Cause

The root repeats that word for a second, and leaves. Only lastin's own launcher tells the others that it left cleanly.

## Fix

On lastin's runtime, a node that has answered the last census takes the timeout for the word to stop.

## Test

`OneThatPassesAtTheVeryEndCostsOnlyTime` in `tests/sim/split_test.cpp`.

## Cost

Such a node still waits for the timeout. It also ends well if another was really lost in that last moment, which only the nodes that had not answered report.
