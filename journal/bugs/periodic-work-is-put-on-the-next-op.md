# periodic-work-is-put-on-the-next-op

Fixed. Found by a model testing 535f446.

**How it showed.** Its trigger: two periodic things in one model: 20 ms of radiation in each fourth step, and before it a broadcast of forcing in each tenth.
In 88 of the 100 radiation steps, the cause is the 0.5 ms op that follows, which "added 20 ms". `profile` gives that op 1,926 ms for 200, taken from the radiation. The chain under the answer shows the truth.
It showed in 3 of 3 runs, and in random models. The control has no broadcast.

**Cause,** as read from the code of that commit: `take_off_usual_work` takes any other op with three runs that ends at the same call for the usual one. Here that is the radiation after the broadcast, so all of it is taken off, and the next longest op gives the label (src/agent/walk/seldom_work.cpp:92-107).

**Fix.** Only an op of the usual path is taken off.

**Cost.** None that was measured.

**Test.** `AreNotChargedForThePeriodicWorkBeforeThem` in `tests/agent/healthy_ops_test.cpp`.
