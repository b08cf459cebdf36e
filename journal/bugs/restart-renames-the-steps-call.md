# restart-renames-the-steps-call

Fixed. Found by a model testing 535f446.

**How it showed.** Its trigger: the set-up and the loop reach one collective through the same five innermost frames, as with a `global_sum` in a layered library. One agent is killed once, at step 350 of 600. Every generation is saved, but guessed steps and `--step-at cfl_check` both end at the kill, with status 0.
`why step 550` says "the run ended before it", `top` misses the slowest step, and `profile --job` puts 43% "after the last step".
It showed in 3 of 3 runs. The control has no kill.

**Cause,** as read from the code of that commit: a call's saved path depends on which namesake the agent resolved first (src/agent/timelines/op_kinds.cpp:106-108, op_names.cpp:171). `namesakes_` is in no redo log, so the successor gives the loop's call the set-up's name, and src/steps/loop_cut.cpp:12 no longer matches it. By the code, `short_ends_` (op_kinds.cpp:142) renames ops likewise.

**Fix.** A rank's ops are named in the order in which they first ran, whichever is looked at first. The order across ranks and hosts goes into a redo log, which a successor follows (`src/agent/naming_order.h`). `journal/what-a-successor-knows.md` says why names still depend on an order.

**Cost.** A successor names all known ops at its start, and not as it meets them.

**Test.** `AfterARestart.ACallKeepsTheNameThatTellsItFromTheSetUps` in `tests/query/agent_faults_test.cpp`, and `Successor.GivesNamesakes...` in `tests/agent/successor_test.cpp`.
