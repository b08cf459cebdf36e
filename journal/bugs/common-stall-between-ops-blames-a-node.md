# common-stall-between-ops-blames-a-node

Open. Found by a model testing 535f446.

**How it showed.** Its trigger: on the C API, all six nodes spend the same 300 ms between the trigger and their next op, as in a runtime's own garbage collection, load balancing or checkpoint. No fault is needed. The cause is "a stalled relay" with the scope `node`, at whichever node came last by microseconds, and `top --by node` charges it all 300 ms.

It repeated in 6 of 6 steps of 3 runs. In the control the same delay falls inside the op, and has the scope `all`.

**Cause,** as read from the code of that commit: a wait before an op is judged only against the usual wait (src/inband/tracer.cpp, `add_link`). Peers are asked only about causes of the kind `op` (src/inband/peer_check.cpp:228, 380), and `SenderCheck` finds a common stop only if lastin's own thread stood still. The same gap is behind the known common-large-messages-blame-a-sender, which is about messages. On lastin's own runtime this time would be `(main)`, and is compared.

**Test.** `test_time_that_all_nodes_lose_between_ops_is_charged_to_no_node` in `tests/e2e/known/test_c_api_nodes.py`, which is expected to fail.
