# restart-drops-steps-without-collectives

Fixed. Found by a model testing or reading 535f446, or a commit before it, and reproduced by another.

**How it showed.** Two hosts take 100 marked steps a second that only exchange messages. Three kills of an agent cost 66 of 494 steps. With a sum in each step they cost none.

**Cause.** Such a step is walked once, and a successor does not read its marks again (`src/agent/facts/mark_recorder.cpp`).

**Fix.** The reports of the last 5 s of such steps are written ahead in the same change as the latest step's number. A successor walks again those that lie beyond the end of their log.

**Cost.** About 70 bytes a step, for 5 s.

**Test.** `AfterARestart.NoStepThatOnlySendsMessagesIsLost` in `tests/query/agent_faults_test.cpp`, and the `losses` check of `tests/less_evidence`.
