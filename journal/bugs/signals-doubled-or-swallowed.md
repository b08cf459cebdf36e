# Signals were doubled or swallowed

Fixed. Found by a model testing 4885796.

**How it showed.** At `scancel` the user's launcher got two SIGTERMs. Two SIGINTs from a script reached srun as one, so it ran on. SIGUSR1 ended a launcher that waited for other hosts.

**Cause.** lastin passed on a signal that every process had had. It dropped any repeat within a second, to absorb the echo of `timeout`. Its witness kept signals pending, so two counted as one.

**Fix.** Two witnesses report each signal with its sender: one in the launcher's group, and one that only a sweep of the whole job reaches (`src/job/launch/signal_witness.h`).
A repeat is an echo only if one sender signalled the process once and its group once.

**Test.** `tests/e2e/test_signals.py`.

**Cost.** Two sleeping processes, and a signal for lastin alone is passed on 0.2 s later. A sweep that takes longer than that still gives two.
