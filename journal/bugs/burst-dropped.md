# burst-dropped

Open. Found by a model testing b8ab7e0.

## How it showed

Four nodes arrived at 400,000 generations without waiting. Up to 37% were dropped, "waiting for a node that did not answer".

## Cause

Arrivals and triggers are smaller than walks and go first, so the root triggers faster than it gets chains, and its 65,536 drafts fill.

## Fix

The reason is now the true one. Starting walks at once, and serving all deferred messages whenever 1,024 were waiting, still dropped 31%, and was taken out.
The root could put triggers off, but then the profiler would hold the program up.

## Test

`tests/e2e/known/test_runtime.py`, which is expected to fail, and `ABurstOfGenerationsIsNotDroppedForANodeThatDidNotAnswer` in `tests/sim/flow_test.cpp`.
