# drop-renumbers-the-later-loop

Fixed. Found by a model testing 535f446.

**How it showed.** Its trigger: a spin-up loop of 10 s, and then the model's own loop, which is the default. Generations are dropped across the change, here since two collectors are away for 5 s with `--buffer-records 60`. The later loop then counts from its first saved generation. The model's step 700 is shown as 567 or 599, with no doubt, and every other number is as far off.
It showed in 3 of 3 runs. The control has no outage.

**Cause,** as read from the code of that commit: src/steps/loop_guess.cpp:116 begins a later loop at `generation_after`, which passes over dropped generations (src/steps/saved_run.cpp:29). So `LoopIndex` never sees the gap, though the saved counts of calls cover it.

**Fix.** If generations are dropped where a later loop begins, it is counted from the start of that count of calls, which covers them.

**Cost.** None.

**Test.** `LaterLoop` in `tests/query/unfinished_runs_test.cpp`.
