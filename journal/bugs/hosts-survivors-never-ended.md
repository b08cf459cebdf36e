# Other hosts' nodes were never ended after a node died

Fixed. Found by a model testing 1593be0.

**How it showed.** Survivors that waited on the program's own sockets ran for good.

**Cause.** A launcher began its grace only when a child of its own failed.

**Fix.** Launchers pass a failure along their tree (`job/launch/host_watch.h`), and each then ends its nodes.

**Test.** `test_a_failure_on_one_host_ends_the_nodes_of_all` in `tests/e2e/test_hosts.py`.

**Not taken.** Going by the nodes' word alone would kill a C API program that has only lost its profiling.
