# stop-of-all-in-file-io-blames-one

Open. Found by a model testing the fix for [stop-of-all-ranks-blames-one](stop-of-all-ranks-blames-one.md). 359bbbf8 has it too.

**How it showed.** Each rank writes blocks of 4 MB to a file of its own, and all are stopped for 0.7 s. In 11 of 20 stops, `MPI_File_write_at` of the rank on the path was charged. A stop of one rank or host was rightly named, 18 times of 18.

**Cause,** as read from the code. For a call that is the rank's own work, `Walker::end_wait` starts from a cause on that rank. That all ranks were stopped changes nothing there. No fix was tried.

**Test.** `test_a_stop_of_all_ranks_in_their_own_writes_is_put_on_none` in `tests/e2e/known/test_stops.py`, which is expected to fail.
