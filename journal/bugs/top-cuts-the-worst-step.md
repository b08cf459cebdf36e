# top-cuts-the-worst-step

Beside a long op name, `top`'s table loses the number of a row's worst step, or its first digits.

Fixed. Found by a model testing 1593be0.

## How it showed

With the op names of a small MPI program, no row of `top --by op` had its worst step, and `top --by rank` printed `...0:
main:77-83` for step 70. With short names the cell is whole, and JSON is right.

## Cause

`worst_cell` in `src/query/commands/top/top_text.cpp` puts the step before the op's name, and `Table::str` shortens a cell from its
start.

## Fix

A table's last cell can have a lead that is never cut. A host's list of nodes was cut in the middle of a number too, and is now cut
between two ranges.

## Test

`test_a_long_name_does_not_cost_a_row_its_worst_step` in `tests/e2e/test_viewer_figures.py`.
