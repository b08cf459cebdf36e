# slowdown-over-two-percent

Open. Found by the project's benchmarks, and confirmed by a model testing 1593be0.

## How it showed

A solver at tens of thousands of sums a second, on a node with no spare core, loses more than the promised 2%.
[Benchmarks](../../docs/benchmarks.md#slowdown) has the figures.

## Cause

The wrappers, the agent and the collectors all take their time from the ranks' cores. It needs speed work, and none was tried in a round
that was for correctness only.

## Test

`test_a_solver_on_small_tiles_is_slowed_by_under_two_percent` in `tests/e2e/known/test_slowdown.py`.
