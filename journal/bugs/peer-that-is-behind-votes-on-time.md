# A peer that was a little behind, and still in a long op, voted on time

**How it showed.** `GoingOn.ALostHostHoldsUpNoBarrierThatHasNoRankThere` failed once surveys asked a sample of the hosts. Until then the lost host had left those surveys unanswered.
Two members of an ensemble were charged for output that all had made: of 33 ranks that were asked, 17 voted on time.

**Cause.** An op that has not ended is known by its number among the op's runs in the generation. A rank of another communicator that is behind ends its run before inside that generation, so its number was one too high.
It takes a survey within a few milliseconds of the op's end.

**Fix.** The number may also be counted from half a run later (`LikeWork::take_unended`).

**Test.** The same one.
