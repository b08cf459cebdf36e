# logger-blamed

Fixed. Found by a model testing b8ab7e0. [concurrent-threads](concurrent-threads.md) has the whole story.

**How it showed.** A logger thread that only waited for each trigger was the cause of a step that it did not hold up.

**Cause.** A thread took over the path of any that used the same barrier.

**Fix.** Threads that wait at the same time keep their own paths.

**Test.** `ThatWaitForOneTriggerKeepTheirOwnStretches` in `tests/inband/own_thread_test.cpp`.
