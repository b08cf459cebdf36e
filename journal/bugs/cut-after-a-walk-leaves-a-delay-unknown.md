# On the runtime, a delay just before a cut read `unknown` for good

**Shown by** `delays_are_the_cause` in the schedule `splits`, under AddressSanitizer. Four of ten nodes were cut off 30 to 70 ms after the generation. The record had the right node and op, but as `unknown`.

**Cause.** A walk that meets a cut waits until it heals. Questions to peers waited for 300 ms, so a cut between the walk and the answers cost the cause.

**Fix.** If the delay would be `unknown` without the missing answers, some of which are from members, and the barrier itself stands still, the record waits too. A first version also waited for other nodes, and so held up the last records of a barrier that had simply ended. Once the barrier goes on, the peers have one more timeout. A failed run waits for nobody.

**Test.** `Waits.ForPeersThatAreCutOffLastAsLongAsTheBarriers` moves a cut across that window. The fault test is unchanged.
