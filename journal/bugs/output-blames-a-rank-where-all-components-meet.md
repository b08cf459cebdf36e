# output-blames-a-rank-where-all-components-meet

Fixed. Found by a model while it fixed [components-output-loop-blames-a-rank](components-output-loop-blames-a-rank.md). It was there before that fix.

**How it showed.** Three components of three ranks exchange messages at each coupling, and then meet in a barrier of the world. All ranks of one write output for 130 ms. Its own communicator's generations put that on all, but the other two's put 120 ms on one of its ranks, in 9 of 9 outputs on real processes.

**Cause.** `Meetings::component` is the world for such ranks, so the writer is held against the third model's ranks too.

**Not tried.** Any group that the writer meets without the waiting ranks could stand for its component. But a host's communicator is such a group too, and a slow host would then read as all ranks.

**Fix.** The survey sorts those ranks by the places from which they keep making collectives. The writer is held only against ranks of its own code, and of any code that ran the same op. A host's communicator changes nothing, since all hosts run one code.

**Test.** `OfAWholeComponentIsNoRanksThoughAllMeet` in `tests/agent/seldom_work_test.cpp`. It also holds that one slow writer is still named.
