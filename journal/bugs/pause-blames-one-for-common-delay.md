# pause-blames-one-for-common-delay

Fixed. Found by a model testing 535f446.

## How it showed

An agent was stopped for 18 s, and over half of the delays that all ranks had meanwhile were saved as rank 0's.

## Cause

A rank whose marks had been overwritten counted as on time.

## Fix

A lane notes where it lost marks. There its entries are read, which last longer. If those are gone too, it gives no
evidence, and the delay is unknown.

## Test

`ThatAPeerHasForgottenIsNotOnTime` in `tests/agent/like_work_test.cpp`.

## Cost

None in a healthy job.
