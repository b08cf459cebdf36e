# Damage to a job's `run` file turns a failed run `open`

Fixed. Found by a model testing 1593be0.

**How it showed.** After one flipped bit the reason was gone, `--follow` never ended, and `verify` passed.

**Cause.** Only that file has the note, and a damaged one was taken for none.

**Fix.** The file holds its content twice. `verify` reports damage to either copy and `--repair` mends it. With both
lost, the run's state gives status 3, and after a repair it is `incomplete` unless its logs were closed.

**Test.** `JobDamage.TheNoteAndTheHostsOutliveAFlippedBit` in `tests/store/job_damage_test.cpp`.

**Cost.** Version 0.1 cannot read the new file.
