# death-in-a-cut-names-a-survivor

Open. Found by a model testing the fixes after 535f446.

**How it showed.** Under `lastin run --hosts`, node 3 dies while its host is cut off for some seconds. After the cut, the other hosts' nodes get `RunFailed` with `node()` 2 and "node 2 is gone, with the launcher of host 1; likewise node 3". Node 2 was a mere survivor, and every launcher prints the true reason.
In one run with a second barrier, `runs` kept the wrong sentence as its note. With `--grace 3` the nodes got no `RunFailed` at all, only SIGTERM.
It repeated 6 of 6 times. In the control there is no cut, and all name node 3.

**Cause,** as read from the code: the dead node's launcher sends its exit notices into the cut, and exits. Its news over TCP comes after the cut, but `HostWatch::announce` (src/job/launch/host_watch.cpp) only starts the grace, and does not pass the reason on to the nodes. They are told 3 s later by `tell_gone`, which names all nodes of the host.

**Test.** `test_a_node_that_dies_while_its_host_is_cut_off_is_the_one_named` in `tests/e2e/known/test_runtime_faults.py`, which is expected to fail.
