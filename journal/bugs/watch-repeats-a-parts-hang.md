# `watch` told of a part's hang again after each restart of an agent

Fixed. Found by a model testing 44e8e77.

**How it showed.** For about a second after an agent was killed, `status` had no hang. `watch` then told it anew.

**Cause.** Until the agents had met again, the first took the hang back if any of its ranks made a call, though those were of the healthy part. And `watch` forgot a hang as soon as a look had none.

**Fix.** The first agent does so only for ranks that had stood still, or once it has been alone for 3 s. To `watch`, a hang that dates from before its latest look at one is the same.

**Test.** `Hang.OfAPartIsNotTakenBackWhicheverAgentIsRestarted` and `HangNews.AHangThatIsFoundAgainIsNotToldAgain` in `tests/query/hang_test.cpp`.
