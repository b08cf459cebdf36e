# only-the-waited-path-is-searched

No bug. Reported by a model testing 1593be0.

## How it showed

At 4,096 processes, 2 of 455 injected delays were not named when the tree waited on a relay or message that lost 1 ms.

## Why that is right

The waited arrival came after the delayed one. Either the delay held it up too, and is then on its path, or the
trigger would have been as late without the delay.

## Test

`SlowTree` in `tests/sim/one_delay_test.cpp` puts four pauses and slow links around a
delay, and runs again without the delay. In 300 seeds, each delay that moved the trigger by a millisecond was named.
