# second-send-is-always-a-stall

Fixed. Found by a model testing 535f446.

**How it showed.** Its trigger: on the C API, each of three nodes sends a halo of 8 MiB to both neighbours after its op, and makes each record just before sending it, as lastin.h says. The first send takes a few milliseconds, so the second is that late, on every node and in every step. No fault is needed. Most steps, quicker ones than usual too, then have as their cause a node that "sat on a message for 3.7 ms where 7.9 us is usual, as a node does when it is paused or short of a core". `top` charges the three healthy nodes a quarter of the run, and calls stalled relays "always slow".
docs/c-api.md does say that a late send shows as a stall of the sender. It does not say that the usual lateness, which all nodes share, is a cause.

It repeated 3 of 3 times. In the control the halos are small, and hardly a step has such a cause.

**Cause,** as read from the code of that commit: `ForeignNode::send` (src/probe/capi/foreign_node.cpp) puts all sends of a node into the one series of `(send)`. The prompt first sends are half of it, and in an even split the quick runs are typical. A runtime cannot give its sends two names.

**Since then** peers are asked about a stall. Where all were as late, the cause is now all nodes', but it is still one in nearly every step. With halos of 8 MiB, a third of the steps still blame a node.

**Fix.** A send is compared with those that follow the same op and as many earlier sends.

**Cost.** Three series for each such place, of which a node has up to 256.

**Test.** `ForeignSends` in `tests/sim/foreign_test.cpp`.
