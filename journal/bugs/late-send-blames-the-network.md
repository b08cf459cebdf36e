# A late `lastin_send` is blamed on the network

Fixed. Found by a model testing 1593be0.

**How it showed.** Node 1 called `lastin_send` 200 ms after its op, and the message then came at once. `why` said that a
message took 200 ms, and that no node is charged for it.

**Cause,** as read in the code. `decode_sender` counts the transit from the end of the sender's op. The record also has
the time at which it was made, and that is not used to split the two.

**Fix.** A send that comes over 1 ms after its op adds an empty op, `(send)`, whose wait is judged on the sender. Quicker
sends only teach it what is usual, so that ordinary chains get no longer. Up to 1 ms still counts as transit.

**Test.** `test_a_node_that_sends_long_after_its_op_is_blamed_and_not_the_link` in
`tests/e2e/test_c_api_odd_calls.py`.
