# stray-delays-hide-the-rival

Fixed. Found by a model testing 535f446.

**How it showed.** Its trigger: tiles with unequal wet points: 5.5, 10, 4.6 and 9.5 ms a step. In each twentieth step, one rank or another has a delay of 20 ms.
lastin gives rank 1 a gain of 957 ms of 2,190, with no "another is close behind it". Making it the quickest gains 112. Of 26 random models with such tiles, 12 had a gain that differed from a replay of their own times by over a fifth and 3% of the run.
It showed in 3 of 3 runs. Without the stray delays, as in the control, the gain is 95 ms.

**Cause,** as read from the code of that commit: `cast_shadows` takes the hiders by their charge in a run, so a stray delay comes first, and the loop then breaks before the rank that hides the rival in every step (src/query/costs/shadow.cpp:33-38).

**Fix.** A rival's usual excess is spread over the runs of the same op that others had on the path, so a stray delay hides only one run's worth. See [rivals.md](../rivals.md).

**Cost.** None.

**Test.** `UnevenRanks.GainWhatMendingGives` in `tests/query/gains_test.cpp`, with `tiles` and `rivals`.
