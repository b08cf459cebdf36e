# concurrent-threads

Fixed. Found by a model testing b8ab7e0.

## How it showed

A logger that waited for each trigger was the cause of a step that it did not hold up. With four threads that each arrive, 98 of 100 healthy steps had a cause.

## Cause

A thread took over the path of any that used the same barrier, also if both ran side by side.

## Fix

Threads that have waited at the same time, since their latest trigger, keep their own paths.

A team's stretches then still shared one typical time, so with threads of 20 to 50 ms, 25 ms more in the slowest was no cause. A place for each thread would need
the same order of threads on all nodes. But the barrier waits only for the last of a team, so the stretch that arrives last now has a place of its own.
Its excess is what the team lost, whichever thread was delayed. Stretches that end in other calls are still compared across the team.

## Test

`ThatWaitForOneTriggerKeepTheirOwnStretches` and `OfATeamWithUnequalWorkShowADelayInTheLast` in `tests/inband/own_thread_test.cpp`, and `tests/e2e/test_own_threads.py` on real processes.

## Cost

About 70 bytes for each barrier that an own thread waits for, and one more `(main)` row in `profile` for a team.
