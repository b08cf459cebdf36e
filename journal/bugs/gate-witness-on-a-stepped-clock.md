# gate-witness-on-a-stepped-clock

Fixed. A test's own fault.

**How it showed.** All seven MPI schedules broke `generations_are_the_calls` at once. About every 100 ms the witness gave one generation 0.5 ms more than its record, on one host too.
The same schedules passed five minutes later, in the third build.

**Cause.** Histories were on the wall clock, which had just been set: it had moved by 38 s against the monotonic clock. The steps of 0.5 ms are inferred from their regularity.

**Fix.** Histories use `CLOCK_MONOTONIC`. No limit changed.
