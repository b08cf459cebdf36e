# twin-addresses-misplace-copies

Open. Found by a model testing the fixes after 535f446.

**How it showed.** Of four standing collectors, two were on one machine under two of its addresses. Half of all runs had a barrier on both. With one other collector down, a fifth saved nothing, and dropped what their buffers could not hold.

**Cause.** `Writer` (`src/store/writer/writer.cpp`) waits for the collectors' word on their hosts only if the list's text repeats a host. Otherwise it places its first logs by the list, and `place_all` leaves them.

**Test.** `test_copies_are_on_three_machines_though_one_has_several_addresses` in `tests/e2e/known/test_operator.py`.
