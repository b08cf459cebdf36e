# paused-output-node-has-no-cause

Fixed. Found by a model testing 535f446.

**How it showed.** Its trigger: two nodes send 1 MiB a step to an output node that has already asked for it, and that node is paused for 1.5 s. Flow control holds the senders at 8 MiB, so the step takes 1.35 s. Its `cause` is null, its chain never leaves the sender, and `top` charges the paused node nothing.
Repeated in 13 of 13 pauses of 4 runs. In the control the program itself waits for the output node, and all pauses are named.

**Cause,** as read from the code of that commit: mail that finds its receive waiting returns a credit with no origin (`Mail::deliver`, src/probe/tasks/mail.cpp:128). `make_room` (line 227) then only calls `put_off`, so the held time is neither a link nor a stall. The fix of held-back-sender-no-cause covers only mail that is asked for after it came.

**Fix.** A credit for mail that was taken in 5 ms late or more leaves from an empty op, which that mail released. So a held sender's chain passes the receiver's stall. A first try made such an op for every credit, which shifted the numbers of a healthy node's ops.

**Cost.** An entry in the ring for each such credit.

**Test.** `ThatHoldsItsSenderBackIsTheCause` in `tests/sim/waits_test.cpp`.
