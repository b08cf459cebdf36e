# A damaged block in a job's file turns saved records into `pending`

Fixed. Found by a model testing 1593be0.

**How it showed.** With one 4 KiB block zeroed in each of three files, half of 300 saved generations read `pending`
for good.

**Cause.** A bad frame counted as damage only if its own length led to a whole commit, and nothing behind it was
read.

**Fix.** Any whole commit after a bad frame is damage. The reader then takes every row of the file that passes its
own checksum, rows that packing had replaced included.

**Test.** `JobDamage.WhatIsWholeAnywhereIsReadBeforeAndAfterARepairAndNothingTurnsPending` in
`tests/store/job_damage_test.cpp`, which is seeded.

**Cost.** Each reader of a damaged file reads all of it once.
