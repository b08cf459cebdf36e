# brief-stop-hides-a-file

Fixed. Found by a model that ran `test_mpi_files_and_job.py` under stops, where it failed 5 of 5 times.

**How it showed.** A rank waited 400 ms for a lock on a file, and was stopped for 8 ms meanwhile. The cause read `stopped`, and named no file.
With the stop placed 20, 100, 250 and 380 ms into the wait, that was so in 13 of 16 waits.

**Cause.** A thread's clocks do not tell a stop from a sleep. All of a sleep counted as stopped if any stop ended in its second half, or if one sample found it stopped.

**Fix.** The watchdog is stopped with its process, so a stop began after its last sample of a sleeping thread. `agent/timelines/stops.h` adds up the time that is left,
and both rules now ask that it be half of the loss. All 16 waits then read `blocked`, with their files. Stops of 300 and 390 ms still read `stopped`.

Samples of a running thread are no such evidence: the thread may take one after a stop, before the watchdog has noted that stop's end.

**Cost.** A look at 64 samples' headers, only for a sleep in which a stop ended or was sampled.

**Left.** Samples are a quarter of the time so far apart, and a stop may have begun anywhere since the last. So three or more brief stops late in one wait can still make it read `stopped`.

**Test.** `ASleepIsNoStopBecauseABriefOneFellInIt` in `tests/agent/lane_history_test.cpp`. The rule in `describe_work` was checked only on real processes, by hand.
