# full-buffer-loses-marks-in-silence

Open. Found by a model testing 535f446.

**How it showed.** Its trigger: marked steps, `--buffer-records 50`, and two collectors away for the last 18 s. After `recover` the run reads `ended`, and all 800 generations are saved or dropped. But hundreds of steps that ran read "pending: the run ended before it". By the code, the default buffer needs an outage of about four hours.
It showed in 3 of 3 runs. The control has no outage.

**Cause,** as read from the code of that commit: src/store/writer/outbox.cpp:115 throws a piece of marks, counts or totals away when its log is full, and leaves no note of that.

**Test.** `test_no_step_that_ran_reads_as_after_the_runs_end` in `tests/e2e/known/test_outages.py`, which is expected to fail.
