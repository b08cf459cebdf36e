# buffer-drops-early-for-long-chains

Fixed. Found by a model testing 1593be0.

## How it showed

In an outage, steps of 2,000 ops were dropped after a quarter of `--buffer-records`.

## Cause

The buffer also stopped at 1 KiB a record.

## Fix

That bound is 32 KiB a record, about what a chain of 10,000 links takes.

## Test

`AnOutageKeepsAFullBufferOfLongChains` in `tests/store/writer_test.cpp`.

## Cost

In a long outage, a barrier with such chains may hold 2 GiB at the default, where it was 64 MiB.
