# concurrent-threads

Fixed in part. Found by a model testing b8ab7e0.

## How it showed

A logger that waited for each trigger was the cause of a step that it did not hold up. With four threads that each arrive, 98 of 100 healthy steps had a cause.

## Cause

A thread took over the path of any that used the same barrier, also if both ran side by side.

## Fix

Threads that have waited at the same time, since their latest trigger, keep their own paths. A team's stretches are still compared with each other, so if
its threads have unequal work, a delay must be large to stand out. A place for each thread would need the same order of threads on all nodes.

## Test

`ThatWaitForOneTriggerKeepTheirOwnStretches` in `tests/cause/own_thread_test.cpp`.

## Still open

With threads of 20 to 50 ms, 25 ms more in the slowest is no cause, and 90 ms more in the quickest is.
See `test_a_delay_in_a_team_of_unequal_threads_is_a_cause` in `tests/e2e/known/test_runtime.py`.
