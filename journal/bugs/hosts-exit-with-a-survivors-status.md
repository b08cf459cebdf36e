# With `--hosts`, launchers gave a survivor's status

Fixed. Found by a model testing 535f446.

**How it showed.** A node on host 1 exited with 7, and host 0 with its own nodes' 134.

**Cause.** A launcher knew only its own nodes' exits, and the first failure that any announced could be a survivor's too.

**Fix.** The failed node's launcher settles the status for all. The others wait for that, unless that host is lost or only out of reach.

**Cost.** They wait for as long as the failed node takes to exit, up to `--grace` and a second. All launchers of a run need the same version.

**Test.** `test_every_host_gives_the_failed_nodes_status_and_not_a_survivors` in `tests/e2e/test_hosts.py`.
