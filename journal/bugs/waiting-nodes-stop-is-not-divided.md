# waiting-nodes-stop-is-not-divided

Fixed. Found by a model testing the fixes after 535f446.

**How it showed.** A node that waits for a trigger is stopped, and the whole job some seconds later. All then go on together. Alone for 2 s and with all for 2.5 s, the node is charged nothing. Alone for 2.5 s and with all for 2 s, it is charged 4.5 s.
It repeated 3 of 3 times with real processes, and in 1 of 24 suspensions of three hosts that were resumed unevenly. In the control the node is stopped in an op, and the two parts are right.

**Cause,** as read from the code: for a cause that is no op, `SenderCheck::on_answer` (src/inband/sender_check.cpp) gives all of it to all nodes if the witnesses stood still for half, and otherwise none. `PeerCheck::divide` splits only ops.

**Fix.** The node of a stall is asked too. If it stood still for over 300 ms longer than the witnesses, the stall is divided as an op is.

**Cost.** One more question, and only if the root stood still.

**Test.** `OfAStoppedNodeAreItsOwnOnlyUntilAllHaveStopped` in `tests/sim/waits_test.cpp`.
