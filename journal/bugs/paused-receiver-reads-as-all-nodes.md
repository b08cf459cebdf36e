# paused-receiver-reads-as-all-nodes

Fixed. Found by a model testing 19a1089. The release before did not have it.

**How it showed.** Two nodes on one host exchange 4 MB in each step, and one is paused for 0.6 s. A quarter of the pauses had the scope `all`.

**Cause.** The pause was taken for evidence about itself. A paused sender was asked as a peer, and told of its own stall. And a paused receiver's stall was excused by the answers about a small `message` beside it, which counted the wait for that receiver.

**Fix.** No stall of the suspected node counts in an answer. A receiver's stall shares its message's answers only if the message lost a quarter as much.

**Test.** `PausedInAnExchange` in `tests/sim/waits_test.cpp` shows the first way. The second was seen only on real processes.
