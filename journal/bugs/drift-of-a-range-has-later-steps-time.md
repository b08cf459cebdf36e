# drift-of-a-range-has-later-steps-time

Fixed. Found by a model testing 0.4.0, and fixed by another.

**How it showed.** An op took 15 ms in every step of a range, and `top` said that it grew to 7.2 ms.

**Cause.** `late_ns` came from the last slice of time, in which the op recovered after the range's end.

**Fix.** A slice that reaches beyond the range cannot lower it.

**Test.** `OfARangeHasTheTimeThatItsOwnStepsTook` in `tests/query/drift_test.cpp`.
