# perfetto-step-chain-at-its-end

A Perfetto trace draws an MPI step's chain at the step's end, even if it ran in an earlier phase.

Fixed. Found by a model testing 1593be0.

## How it showed

A step has a delay in its first phase, and then a phase of 50 ms. `export step --format perfetto` draws the delayed op
50 ms later than it ran, over that later phase, with an arrow to the step's end. If the delay is in the last phase, it
is drawn where it ran.

## Cause

`Trace::chain` in `src/query/commands/export/perfetto.cpp` lays a chain out backwards from the record's `triggered_ns`. A step's chain
is that of one of its generations, and the step's record does not say when that one ended.

## Fix

The export finds the generation whose chain the step holds, and draws back from its trigger. That also mends stored runs.
It costs one pass over the steps' generations. If that generation was dropped, the chain is left out.

## Test

`test_a_trace_draws_a_steps_cause_where_it_ran` in `tests/e2e/test_viewer_loops.py`.
