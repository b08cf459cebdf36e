# stages-share-a-place

Fixed. Found by a model testing the fix of [halo-waits-blame-edge-nodes](halo-waits-blame-edge-nodes.md), which had caused it.

**How it showed.** The own thread waited for four halos before a stage of 8 ms, and for two before each of 0.5 ms. 196 of 200 healthy steps had the long stage as a cause.

**Cause.** Any row of waits for messages counted as one.

**Fix.** A row counts as the most that one node sent.

**Test.** `Stencils.TellStagesApartByTheirNumberOfFields`.
