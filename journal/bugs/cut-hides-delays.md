# cut-hides-delays

Fixed. Found by a model that pushed 0.4.0 to its limits. One model wrote the rule, and another checked it.

**How it showed.** After a healed cut of 60 s, 261 of 282 delays were saved for good with no cause, as "short and ordinary".

**Cause.** The backlog emptied the budget for walks, and a generation that got no walk was saved like one that needed none.

**Fix.** Such a generation is now `unexamined`, and a backlog has the budget of the time that it covers (`agent/reduce/walk_lottery.h`). The check then found four more ways to the same answer, in 112 generated jobs.

| A held-up generation read | Because | Now |
| --- | --- | --- |
| Ordinary | A delay of 1.0 to 1.3 ms was under a millisecond over its op's mean, which earlier delays had raised | A rank notes 0.75 ms. The agent looks at all runs of a rank that is often delayed, and allows for the mean where it has no baseline. |
| Ordinary | After a long outage hosts' clocks were up to 2.5 ms apart, so it seemed too short to hold the delay, or the delay was put in the one before | Both allow for the clocks' error. |
| Walked, with no cause | The same error made the walk start from a rank that the delay had not reached | It is `unexamined`. |
| A slow link | The same error made a sender's delay look like its message's flight | A message's excess under twice that error is `unknown`. |

**What is left.** In one job, no host reported one of its 22,549 delays, and why is not traced. That generation happened to be a sample whose path had been overwritten, and such a one is now `unexamined`. As a row it would have read as ordinary.
With three ranks, one delay in every step and a cut, a third of an op's runs were delayed and its baseline took them for usual. Some generations then had no cause, or the delay of the step before.
With two ranks that are late in turns, the cause has the right rank and op, but says that all did alike. The generator leaves out the first, and takes the second for named.

**Test.** `tests/agent/never_ordinary_test.cpp` runs jobs through cuts, pauses, restarts, loss and overload. Its witness is the same job without the delays.
