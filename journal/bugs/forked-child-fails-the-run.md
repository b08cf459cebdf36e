# forked-child-fails-the-run

Fixed. Found by a model testing 1593be0, as a lead.

## How it showed

A forked child called `lastin_close`, as an `atexit` handler would, and the run failed with "broke the protocol".
A C++ program does the same when its child returns from `main`, as after a failed `exec`.

## Cause

The child's copy of the node spoke on its parent's socket, and waited for threads that it did not have.

## Fix

In another process than the one that made the node, `lastin_close` and `~Runtime` leave it alone.

## Test

`tests/e2e/test_runtime_edges.py`.
