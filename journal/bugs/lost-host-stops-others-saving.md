# lost-host-stops-others-saving

Fixed. Found by a model testing 535f446.

**How it showed.** An ensemble had one member on each of three hosts, and one host lost power. Within two seconds nothing more of the other members was saved, though they ran on and two collectors were up.
When the job was killed, 249 of 1,105 generations were saved and none dropped. If the agents outlived the ranks, the rest was saved at the end, but for 1 to 2%.

**Cause.** A walk holds a late op against peers on other hosts, and `src/agent/walk/survey.cpp` waits for a silent agent without limit. `ColumnRecorder::flush` keeps all later batches behind that walk, until 1,048,576 generations are held.

**Fix.** A walk that has asked more hosts than its barrier has ranks on does without the answer after 5 s, and what it asked about is `unknown`. Until that answer comes, such walks do not ask those hosts again.
This covers peers, waits for any rank of the world, and slow links.

**Wrong at first.** Each walk that had already asked still waited its own 5 s, so saving lagged for 10. And giving up while the run was ending left causes `unknown` that could still have been answered.

**Rejected.** Judging by the hosts that have answered. One that is only cut off may have been as late, so the answer could change.

**Cost.** After a host's loss, and in a cut of over 5 s, a late op that its own host's ranks do not explain is `unknown` on those barriers. In such a cut it used to be judged afterwards.

**Tests.** `GoingOn.ALostHostHoldsUpNoBarrierThatHasNoRankThere` and `GoingOn.OtherHostsAreAskedAgainOnceACutIsOver` in `tests/agent/going_on_test.cpp`.
