# concurrent-threads

Fixed. Found by a model testing b8ab7e0.

## How it showed

A logger that waited for each trigger was the cause of a step that it did not hold up. With four threads that each arrive, 98 of 100 healthy steps had a cause.

## Cause

A thread took over the path of any that used the same barrier, also if both ran side by side.

## Fix

Threads that have waited at the same time, since their latest trigger, keep their own paths. A team's stretches are still compared with each other, so if
its threads have unequal work, a delay must be large to stand out. A place for each thread would need the same order of threads on all nodes.

## Test

`ThatWaitForOneTriggerKeepTheirOwnStretches` in `tests/cause/own_thread_test.cpp`.
