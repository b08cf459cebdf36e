# top-hangs-on-high-generations

Fixed. Found by a model testing 1593be0.

## How it showed

`top` spun for ever on a C API barrier that began at 2^64 - 116.

## Cause

Rounding the first generation up to a block overflowed.

## Fix

It rounds without a sum, and readers take generations up to 2^64 - 2.

## Test

`HighGenerations.AreSummedUpAndCanBeAskedFor`.
