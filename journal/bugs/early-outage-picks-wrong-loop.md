# early-outage-picks-wrong-loop

Fixed. Found by a model testing 535f446.

**How it showed.** Its trigger: a coupled job without marks. The agent of one of the ocean's hosts is stopped from 2 s to 8 s after the loop begins. Every generation is saved, but for good `step` means the small ice model's 640 steps, and not the ocean's 160 as without the pause.
`why step 120`, in which a rank lost 1 s, says "Nothing in it took unusually long", with no `number_doubt`, and the closing summary calls a step of +5 ms the slowest.
It showed in 3 of 3 runs. The control has no pause.

**Cause,** as read from the code of that commit: src/steps/loop_guess.cpp:266 assumes that all agents have told of their generations a second later. The ocean's were only held up, so line 178 throws its loop out as too short, and every later reader repeats that guess from the same first facts.

**Fix.** The first agent notes on each piece of facts whether an agent is unheard, or was within 2 s (`src/agent/outage_watch.h`). Readers make no guess by such a piece, and afterwards take the looks that they put off one by one.

**Cost.** In a live run, guessed steps first show 2 s after an early outage has ended, or after it has lasted two minutes. A piece of facts has one more byte then.

**Test.** `InAnOutage.TheLargerModelGivesTheGuessedSteps` in `tests/query/agent_faults_test.cpp`.
