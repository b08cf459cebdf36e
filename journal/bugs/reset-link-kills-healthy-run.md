# A reset of the launchers' link failed a healthy run

Fixed. Found by a model testing 1593be0.

**How it showed.** Every node was told that healthy nodes were gone.

**Cause.** Any hang-up was taken for the other launcher's death.

**Fix.** A host is gone only if it has said that it ended, or its kernel refuses datagrams for its first node. `lastin
replay` says that its counts are not whole, and exits with 0.

**Test.** `test_a_lost_link_between_launchers_fails_nothing` in `tests/e2e/test_hosts.py`.

**Cost.** Where ICMP is filtered, a killed launcher's nodes are missed only after `--node-timeout`.
