# twin-addresses-misplace-copies

Fixed. Found by a model testing the fixes after 535f446.

**How it showed.** Of four standing collectors, two were on one machine under two of its addresses. Half of all runs had a barrier on both. With one other collector down, a fifth saved nothing, and dropped what their buffers could not hold.

**Cause.** `Writer` (`src/store/writer/writer.cpp`) waits for the collectors' word on their hosts only if the list's text repeats a host. Otherwise it places its first logs by the list, and `place_all` leaves them.

**Fix.** With more than three collectors, a writer always waits for a collector that has caught up to say which slots share a machine.

**Cost.** One round trip before a run's first records are sent.

**Test.** `Placement.GoesByMachinesThoughTheirAddressesDiffer`.
