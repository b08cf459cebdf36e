# serve-memory-with-totals

Fixed. Found by a model testing 1593be0.

## How it showed

Twelve readers of `top?by=node` on 4,096 nodes took `serve` to over 1 GB.

## Cause

Each query built its own tables of the run's totals, and each thread's heap kept its peak.

## Fix

Queries that read totals go one at a time, and give their memory back: 88 MB. Cost: twelve such queries at once wait for each other.
A burst of 1,500 on a run of three nodes then took ten minutes, so, but for `top`, four go at once for runs of up to 64 nodes. `breakdown` on that job's folder takes 0.4 s, where 1593be0 took 0.05 s.

## Test

`test_rankings_of_a_large_run_share_one_querys_memory` in `tests/e2e/test_serve.py`.
