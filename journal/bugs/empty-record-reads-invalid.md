# Right calls give `LASTIN_INVALID` after another node's failure

Fixed. Found by a model testing 1593be0.

**How it showed.** After a disputed barrier, the root's `lastin_trigger` failed and emptied its record. The children's
`lastin_pass_down` then said "these 0 bytes are not a record" with `LASTIN_INVALID`, which tells the caller to fix the
call.

**Cause,** as read in the code. A node that hears of a failure works on for `kHaltAfterNs`, and `Piggyback::open` takes
an empty record for misuse.

**Fix.** Before a call is refused, the node reads its own connections. If it has heard of a failure, it halts at once and
gives `LASTIN_FAILED`. A record can still overtake the news, so that of a failed call is no longer empty: its six bytes give the
receiver `LASTIN_FAILED` from then on.

**Test.** `test_right_calls_are_not_invalid_after_profiling_has_failed_elsewhere` in
`tests/e2e/test_c_api_odd_calls.py`, and `CarriedRecord` in `tests/runtime/damaged_record_test.cpp`.
