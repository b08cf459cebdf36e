# The first message between two nodes hides a delay

Open. Found by a model testing 1593be0.

**How it showed.** Node 2's op ran 200 ms late, and it then read a waiting message from node 1 with
`LASTIN_TIME_UNKNOWN`. The step took 204 ms, had no cause, and its chain of 3 ms led to node 1. With a true
`received_ns`, a first message that took 200 ms had no cause either. One earlier message between the two mends both.

**Cause,** as read in the code. `Mesh::heard_elsewhere` makes the edge when the record comes, so its bracket has only
the bound that this record gives. Even on one host, an edge learns of the shared clock only from a datagram.

**Test.** `test_a_delay_is_found_at_the_first_message_between_two_nodes` in `tests/e2e/known/test_c_api_and_launch.py`.
