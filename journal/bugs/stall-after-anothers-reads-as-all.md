# stall-after-anothers-reads-as-all

Fixed. Found by a model testing the fix of [common-stall-between-ops-blames-a-node](common-stall-between-ops-blames-a-node.md), which caused it.

**How it showed.** On the C API, one node's stall of 300 ms between ops read as all nodes', 20 steps after all had stalled so.

**Cause.** Peers looked back by a whole stall's length, so stalls of generations that were long over voted as late.

**Fix.** A stall that ended before both the wait and its generation began does not count.

**Test.** The last case of `LikeWork.OfGettingToAReadyOpIsNoNodesFaultIfAllStalled`.
