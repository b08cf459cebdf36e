# slow-sweep-signals-twice

Open. Found by a model testing 535f446.

**How it shows.** If `scancel` or the like signals every process of a job, and reaches the others over 0.2 s after lastin, the command gets the signal twice.

**Cause.** When lastin gets a signal, nothing says whether the sender is done. It waits 0.2 s for its witnesses, and then passes the signal on.

**Why it is not fixed.** A sender that pauses looks like one that has finished, so any wait leaves a slower sweep, and delays every signal that is for lastin alone.
The cure is for lastin not to be there: to become the command, and leave its own work to another process. That was not built, since the summary must come before the command's status.
Worse, a batch script would end with the command, and the batch system would kill that process before it had closed the run.

While lastin is the parent, no rule is right in both cases. Take a signal for lastin alone, and the same followed by a sweep after a time T. Until T they are the same to lastin.
It must pass the first on at some time, so for any later T it has passed on the second too. The sweep's own signal then goes from the kernel to the command, and lastin cannot take it back.

**Test.** `test_a_signal_for_every_process_comes_once_however_slow_its_sender` in `tests/e2e/known/test_start.py`.
