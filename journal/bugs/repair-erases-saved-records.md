# `verify --repair` rebuilds a job from its shortest copy

Fixed. Found by a model testing 1593be0.

**How it showed.** Two files with one flipped bit each and a third that ended early: the repair exited with 0, and
936 of 1,000 saved generations turned `pending`.

**Cause.** A damaged file was taken for empty, and the repair copied up to the end of what was left.

**Fix.** A repair writes the union of all whole entries and leaves holes where there is none. If a log's end may be
lost, the new file has the loss mark, and `verify` keeps failing.

**Test.** `JobDamage.WhatIsWholeAnywhereIsReadBeforeAndAfterARepairAndNothingTurnsPending` in
`tests/store/job_damage_test.cpp`, which is seeded.

**Cost.** A killed job with two damaged files keeps failing `verify`, since nothing says where its logs ended.
