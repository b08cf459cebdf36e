# full-buffer-loses-marks-in-silence

Fixed. Found by a model testing 535f446.

**How it showed.** Its trigger: marked steps, `--buffer-records 50`, and two collectors away for the last 18 s. After `recover` the run reads `ended`, and all 800 generations are saved or dropped. But hundreds of steps that ran read "pending: the run ended before it". By the code, the default buffer needs an outage of about four hours.
It showed in 3 of 3 runs. The control has no outage.

**Cause,** as read from the code of that commit: src/store/writer/outbox.cpp:115 throws a piece of marks, counts or totals away when its log is full, and leaves no note of that.

**Fix.** `--buffer-records` no longer bounds pieces of facts and totals: only its bound in bytes does, which is 16 MiB or more. Past that the latest piece is kept, and sealed when there is room or the log is closed. Readers tell by it that the steps before it were lost.

**Cost.** With a small buffer, an outage can hold up to 16 MiB for each log of pieces.

**Test.** `Writer.ASmallBufferCostsNoPieceOfFacts` and `Writer.TheLatestPieceShowsThatEarlierOnesWereLeftOut` in `tests/store/writer_test.cpp`.
