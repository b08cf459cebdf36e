# gate-balanced-program-short-stalls

Fixed. Found by a model, in whole runs of the tests.

## How it showed

`test_a_balanced_program_is_not_blamed` put 1.2 to 1.7% of the run on ops under sanitizers, against a limit of 1%.

## Cause

The witness logged only steps of over 0.5 ms. With no profiler at all, the program's own spin loop sees 1,600 to 2,000 gaps of about 60 us
in two seconds, which count as CPU time. The causes were 400 to 600 of those. A first guess, that recent fixes had moved lastin's own
time onto ops, was wrong: 1593be0 gave 1.46% too.

## Fix

The witness logs each gap of 20 us. In a short step only what the charged rank's own clocks saw is left out. The limit is unchanged, and the
share is 0.1 to 0.3%.

## Test

The test itself, in `tests/e2e/test_mpi_waits.py`, which `own-time-is-put-on-the-op.patch` must fail.
