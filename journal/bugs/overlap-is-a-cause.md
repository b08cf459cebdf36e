# overlap-is-a-cause

Fixed. Found by a model testing b8ab7e0. [substeps-are-causes](substeps-are-causes.md) has the whole story.

**How it showed.** Where the own thread's work now and then outlasted the op that it overlapped, 33 of 100 healthy steps had that work as their cause.

**Cause.** A wait that did not block ended no stretch.

**Fix.** Every `wait()` ends one.

**Test.** `CompareWorkAfterAWaitOnlyWithWorkAfterAWait` in `tests/inband/own_thread_test.cpp`.
