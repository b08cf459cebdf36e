# A late `lastin_send` is blamed on the network

Open. Found by a model testing 1593be0.

**How it showed.** Node 1 called `lastin_send` 200 ms after its op, and the message then came at once. `why` said that a
message took 200 ms, and that no node is charged for it.

**Cause,** as read in the code. `decode_sender` counts the transit from the end of the sender's op. The record also has
the time at which it was made, and that is not used to split the two.

**Test.** `test_a_node_that_sends_long_after_its_op_is_blamed_and_not_the_link` in
`tests/e2e/known/test_c_api_and_launch.py`.
