# many-open-barriers-drop

Open. Found by a model testing 1593be0.

## How it showed

With seven or more barriers open for longer than the rings reach, each with a different cause, a generation is dropped:
"its cause had left the rings, and too many other delays had to be kept".

## Cause

A path's summary has room for eight delays, and each open generation may need one of its own.

## Fix

Not tried. The summary already fills the C API's event, whose size cannot change. The delays would have to stay on their
nodes, for the root to ask for.

## Test

`tests/e2e/known/test_runtime.py`, which is expected to fail.
