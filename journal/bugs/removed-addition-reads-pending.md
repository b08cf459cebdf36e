# Removing one file that `recover` had added made saved generations `pending`

Fixed. Found by a model testing b8ab7e0. 1593be0 has it too.

**How it showed.** A job on two hosts lost the lone host's collector, and `recover` saved the rest. Without the one file `collector-0.added-*`, 188 of 300 generations
read `pending` again, although two whole files held them.

**Cause.** Nothing said that a slot had had an addition, so the slot looked whole and sure of what it lacked.

**Fix.** `recover` leaves an addition in each slot, even one that has all the entries. Once any slot has added entries, a reader takes none for sure, and copies what one lacks.
Folders that an earlier release recovered have no such witness.

**Rejected.** Doubting every slot whose collector was killed: readers would then save two copies on one host by copying them, and on a read-only store would only claim to.

**Test.** `test_a_recovered_job_reads_the_same_without_any_one_addition` in `tests/e2e/test_operating.py`.

**Cost.** Up to two more files for each `recover`, and each question about a job lists its folder up to three times more.
