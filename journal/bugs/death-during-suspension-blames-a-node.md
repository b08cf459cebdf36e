# death-during-suspension-blames-a-node

Fixed. Found by a model testing 0.4.0, and fixed by another.

**How it showed.** A run on the runtime is stopped for 1.5 s, and one node is killed meanwhile. The node that was still at work was charged all of the stop.

**Cause.** A stop of the whole run was concluded only once all eight witnesses had answered. At the close the record went on as if there had been none.

**Fix.** At the close, three quarters of the answers will do. With fewer, a cause that they stood still for is `unknown`.

**Test.** `ThatDieAfterAStopOfTheWholeRunLeaveItToNoNode` in `tests/sim/peers_test.cpp`.
