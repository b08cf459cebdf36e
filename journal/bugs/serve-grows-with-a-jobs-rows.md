# serve-grows-with-a-jobs-rows

Fixed. Found by a model in [a soak](../testing/soak-and-promises.md#memory).

**How it showed.** Over 7 million generations, `lastin serve` grew by 55 MB and a job's collector by 7.

**Cause.** A heap profile of the server put nearly all its peak in the keys of `AppendDisk`, at 147 bytes a row. Each request that runs beside another has a channel of its own, which keeps the keys of all three files.
Each barrier has a row for every commit until 64 KB of them are packed.

**Fix.** Keys are kept as in the file's own indexes, in under 24 bytes a row. One rank made 200 communicators' barriers for 110 s, into 350 MB, while four clients asked 35 times a second in all.
These are private MB in one run each, side by side on a busy machine. A cold `why` took about 10 ms either way.

| After | 10 s | 30 s | 60 s | 90 s |
| --- | --- | --- | --- | --- |
| `lastin serve`, before | 43 | 77 | 100 | 118 |
| With packed keys | 16 | 21 | 25 | 27 |
| A collector, before | 6.2 | 11.5 | 12.0 | 12.0 |
| With packed keys | 5.9 | 9.3 | 9.7 | 9.8 |

**A wrong guess.** The same change had been taken out once, as saving nothing in whole processes. Why that trial showed no gain was not traced. The soak was not run again.

**Left.** Those 24 bytes, for a row of 8 to 64 KB once it is packed.

**Test.** `AppendDiskTest.ARowTakesAFewBytesOfMemoryInItsWriterAndInAReader` and `SoItDoesWithThousandsOfKeys` in `tests/store/append_disk_test.cpp`.
