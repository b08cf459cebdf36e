# damaged-record-reads-ended

Fixed. Found by a model testing 1593be0.

## How it showed

One flipped bit in a carried record mostly went unnoticed, or ended the recording while the run read `ended`.

## Cause

Records had no checksum, and a bad head counted as a wrong call.

## Fix

A record has a checksum and its length. Damage gives `LASTIN_FAILED` on every node. An empty record, or another call's,
is still `LASTIN_INVALID`.

## Test

`tests/runtime/damaged_record_test.cpp`. It takes over the cuts from `tests/capi/contract.cpp`, which expected
`LASTIN_INVALID` for them.

## Cost

6 bytes a record, and a hash of it at each end.
