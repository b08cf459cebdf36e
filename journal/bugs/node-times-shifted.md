# node-times-shifted

Fixed. Found by a model testing f195e2d. It came with the fix of work-exceeds-elapsed.md.

**How it showed.** On the runtime, `profile --by node` showed healthy steps with the figures of a slow spell some seconds later, and a whole run with too little work.

**Cause.** The own thread books a wait again that the worker has booked. The reader took that surplus for a long run, and carried it back through all earlier windows.

**Fix.** The own thread's rows are placed apart from the workers'. A window of one worker
reaches back by one run and its wait at most.

**Tried.** Placing several workers' work and waits each by itself. The runtime's workers take turns, so it mended nothing, and was 2.5% further off.
Leaving the own thread's waits out changed the answers of stored runs, so they still count beside the workers'.

**Test.** `tests/query/node_times_test.cpp`.
