# paused-gatherer-blames-a-sender

Fixed. Found by a model testing 535f446.

**How it showed.** Its trigger: one node gathers 100 KiB from each of the others on its host, and is paused for 1.5 s while they send. The cause is a `message` of some healthy sender, with the scope `node`. `top` charges the senders 5 s, and the paused node nothing.
It takes enough mail to fill the socket. That was 106 senders with a `net.core.rmem_max` of 4 MiB, and should be about five with Linux's usual 208 KiB. The test sizes the run by that setting.
Repeated in 13 of 13 pauses of 4 runs. The control, with 4 KiB each, names the paused node.

**Cause,** as read from the code of that commit: the kernel drops the later senders' datagrams, so their edges never hold "much of the window" (src/net/edge.h:69), and note no holdup. The whole transit, resends included, stays the sender's (src/blame/typical.cpp:177), and nobody asks the receiver whether it stood still. So paused-receiver-blames-sender is fixed only while nothing is dropped.

**Fix.** A message that comes after a stop of its receiver, and was sent before that ended, is the receiver's from the stop's beginning until it is resent (`PauseDetector::kept_out_ns`). That holds for arrivals and triggers too.

**Cost.** A stop is seen from 250 ms.

**Test.** `PausedAndFull` in `tests/sim/waits_test.cpp`.
