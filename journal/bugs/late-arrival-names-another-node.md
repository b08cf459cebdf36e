# A combiner that arrives late is not named as last

Fixed. Found by a model testing 1593be0.

**How it showed.** The root called `lastin_arrive` 200 ms after its op had ended, as a runtime does whose arrivals are
queued. The barrier waited on it. The record had `last: [2]`, `waited_on` node 2 and the verdict `clear`, though its
cause was the root's `relay`. A leaf that does the same is in `last`, with the verdict `transit`.

**Cause,** as read in the code. `Combiner::arrive` orders the node's own arrival by the end of its op, and its
children's by when they came.

**Fix.** In another runtime's tree, an own arrival counts as of 250 us before its call, if that is after its op's end.
The node's hold is still measured from the latest op or child. A first form let a late call displace the same
node's arrival that was ready later, which `Contract.WrongCallsOnABarrierLoseNothing` caught under TSan. It costs a reading of the clock for each arrival.

**Test.** `test_a_root_that_arrives_long_after_its_op_is_the_one_that_was_waited_on` in
`tests/e2e/test_c_api_odd_calls.py`.
