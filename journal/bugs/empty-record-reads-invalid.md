# Right calls give `LASTIN_INVALID` after another node's failure

Fixed, but for one race. Found by a model testing 1593be0.

**How it showed.** After a disputed barrier, the root's `lastin_trigger` failed and emptied its record. The children's
`lastin_pass_down` then said "these 0 bytes are not a record" with `LASTIN_INVALID`, which tells the caller to fix the
call.

**Cause,** as read in the code. A node that hears of a failure works on for `kHaltAfterNs`, and `Piggyback::open` takes
an empty record for misuse.

**Fix.** Before a call is refused, the node reads its own connections. If it has heard of a failure, it halts at once and
gives `LASTIN_FAILED`. Still open: an empty record that overtakes the news, as over a faster network, is refused as
invalid. It cannot be told from the record of a wrong call, and no call may wait for other nodes.

**Test.** `test_right_calls_are_not_invalid_after_profiling_has_failed_elsewhere` in
`tests/e2e/test_c_api_odd_calls.py`.
