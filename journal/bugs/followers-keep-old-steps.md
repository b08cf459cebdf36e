# `watch` and `serve` grew with a live run

Fixed. Found by a model testing 0.4.0.

**How it showed.** In 40 minutes `watch` grew from 14 to 79 MB, and `serve` from 8 to 52.

**Cause.** A reader kept the last 256 blocks of steps that it had worked out, whatever their size. At 40 steps a second that is nearly two hours of them, and `watch` never reads one again.

**Fix.** They are bounded in bytes (`kept_blocks.h`): 8 MiB, and four blocks for `watch`.

**Test.** `KeptBlocks.KeepsTheLatestWithinItsBytes`.
