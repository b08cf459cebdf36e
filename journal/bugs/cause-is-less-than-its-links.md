# A node's cause was less than the sum of its links

Fixed. Found by the gate, in `causes_are_their_links` of the fault schedules `nodes`, `blackouts` and `crowd`, once each, under ASan. It came with the fix of [delays-lost-among-workers](delays-lost-among-workers.md).

**How it showed.** A cause of two runs, of 43.7 and 13.3 ms, had a `duration_ns` of 53.9 ms.

**Cause.** An earlier record had charged the op with scope `all`, on another node and at the same time as the shorter run. That overlap was taken off the node's own cause, and nothing in the record showed why.

**Fix.** It is taken off only a cause of scope `all`. A node's cause still goes if nine tenths of it were charged before, and otherwise stays whole. So a small part can be charged both to all and to the node.

**Test.** Those schedules, unchanged. `sums_up` in `tests/oracle/chain_judge.cpp` had been loosened for this behaviour, and again allows it only for scope `all`.
