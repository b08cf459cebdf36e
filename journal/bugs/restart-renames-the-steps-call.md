# restart-renames-the-steps-call

Open. Found by a model testing 535f446.

**How it showed.** Its trigger: the set-up and the loop reach one collective through the same five innermost frames, as with a `global_sum` in a layered library. One agent is killed once, at step 350 of 600. Every generation is saved, but guessed steps and `--step-at cfl_check` both end at the kill, with status 0.
`why step 550` says "the run ended before it", `top` misses the slowest step, and `profile --job` puts 43% "after the last step".
It showed in 3 of 3 runs. The control has no kill.

**Cause,** as read from the code of that commit: a call's saved path depends on which namesake the agent resolved first (src/agent/timelines/op_kinds.cpp:106-108, op_names.cpp:171). `namesakes_` is in no redo log, so the successor gives the loop's call the set-up's name, and src/steps/loop_cut.cpp:12 no longer matches it. By the code, `short_ends_` (op_kinds.cpp:142) renames ops likewise.

**Test.** `test_steps_go_on_after_a_restart_where_two_calls_share_their_inner_frames` in `tests/e2e/known/test_outages.py`, which is expected to fail.
