# marked-steps-shift-between-hosts

Fixed. Found by a model testing 1593be0.

## How it showed

Between hosts, marked steps got their neighbour's generation, or read `dropped`.

## Cause

A mark's time was compared with a trigger from another host's clock.

## Fix

Each agent notes which generation a rank entered next after its mark, and that rides on the rows. Times decide only if
no member of the barrier marks.

## Test

`test_marks_keep_their_order_between_hosts_and_lower_ones_change_nothing` in `tests/e2e/test_mpi_step_shapes.py`.

## Cost

A marked row is some 15 bytes longer between agents.
