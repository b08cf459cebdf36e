# `watch` grew with a live run

Fixed in part. Found by a model testing 0.4.0.

**How it showed.** In 40 minutes `watch` grew from 14 to 79 MB, and `serve` from 8 to 52.

**Cause.** A reader kept the last 256 blocks of steps that it had worked out, whatever their size. At 40 steps a second that is nearly two hours of them, and `watch` never reads one again.

**Fix.** They are bounded in bytes (`kept_blocks.h`): 8 MiB, and four blocks for `watch`. Over 220,000 made-up steps on one core, `watch` went from 10.5 to 14.3 MB, where it had gone from 11.3 to 23.9.

**What is left.** That rest was not traced; a reader holds all of a run's facts. `serve` gained nothing, since it opens a live run anew each second: it went from 8 to 29 MB, and before from 8 to 26, nearly all in the first half.
A `watch` that has fallen behind works out many blocks at once, and held 75 MB on 32 cores.

**Test.** `KeptBlocks.KeepsTheLatestWithinItsBytes`.
