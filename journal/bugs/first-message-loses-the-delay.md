# The first message between two nodes hides a delay

Fixed. Found by a model testing 1593be0.

**How it showed.** Node 2's op ran 200 ms late, and it then read a waiting message from node 1 with
`LASTIN_TIME_UNKNOWN`. The step took 204 ms, had no cause, and its chain of 3 ms led to node 1. With a true
`received_ns`, a first message that took 200 ms had no cause either. One earlier message between the two mends both.

**Cause,** as read in the code. `Mesh::heard_elsewhere` makes the edge when the record comes, so its bracket has only
the bound that this record gives. Even on one host, an edge learns of the shared clock only from a datagram.

**Fix.** Mail carries the id of its sender's clock, which costs 8 bytes, so on one clock the first message is timed
exactly. Between hosts, bounds on node 0's clock go down the world tree once a second (`RootClock`). Mail carries the
latest that its time can be on that clock, which gives the new edge its first bound. That costs a message a second for each node,
and 8 more bytes in mail. The path's own times were rejected for this: they have no bound on their error.

**Test.** `test_a_delay_is_found_at_the_first_message_between_two_nodes` and `..._two_hosts` in `tests/e2e/test_c_api_odd_calls.py`.
