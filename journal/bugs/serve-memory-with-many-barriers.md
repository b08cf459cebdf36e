# serve-memory-with-many-barriers

Twelve requests took `serve` past its 256 MB on a run with very many barriers.

Fixed. Found by a model testing 1593be0.

## How it showed

656 MB with 20,000 barriers at e055d2c. With 10,000, each route still took 280 to 350 MB.

## Cause

Each request read the run's whole catalogue, and each thread's heap kept that room.

## Fix

A reader holds three catalogues at once at most, two requests list barriers at once, and the heaps are trimmed after a long query.
With 10,000 barriers, the most that a workload can have, the routes now take 80 to 145 MB. With 20,000, from an MPI job, `/api/runs` took 507 MB, so three requests about runs or their status now go at once. No route then took over 208 MB. A fixed trim threshold and fewer heaps gained nothing.

## Test

`test_many_barriers_do_not_multiply_by_the_readers` in `tests/e2e/test_serve.py`.
