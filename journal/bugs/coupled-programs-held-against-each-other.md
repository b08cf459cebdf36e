# coupled-programs-held-against-each-other

Fixed. Found by a model testing 1593be0.

## How it showed

Of two programs with the same function names and no `-g`, the slower one's op was held against the quicker one's, and its rank read as always slow.

## Cause

A call's identity, and an op's label, had only function names and offsets. With lines they had no file.

## Fix

The identity has the source files. Without lines it has the executable's build id, and the label its path, unless that is rank 0's program, whose id the
agents pass down with the clock.

## Test

`test_coupled_models_without_lines_are_not_held_against_each_other` in `tests/e2e/test_mpi_own_code.py`.

## Tried

Not built: the path alone. Hosts may run copies of one program from different folders, and would have had no peers.
