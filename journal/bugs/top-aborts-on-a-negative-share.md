# top-aborts-on-a-negative-share

Fixed. Found by the schedule `mpi_hosts` under ThreadSanitizer.

**How it showed.** `top` ended on a failed assertion of `std::clamp`, whose upper bound was below its lower. The store was not kept.

**Cause,** as read from the code. `move_misplaced` takes shares out of the float that they had summed to, and rounding can leave that below zero.
`Rivalry` takes it for an upper bound. That this was the abort's place is still an inference, but the tests show that it can abort so.

**Fix.** Both keep the value at zero or more. Schedules now keep their stores.

**Test.** `CauseShares.ThatAreAllMovedLeaveNoneAndNotLess` and `Shadows.AreNotShortenedByAChargeThatWasRoundedBelowZero`, in `tests/query/`.
