# Agents listened on a bridge for containers

Fixed. Found by a model testing 4885796.

**How it showed.** With host names that lead to 127.0.1.1 and a running `docker0`, all agents had the address 172.17.0.1, and nothing was saved.

**Cause.** The first interface was taken.

**Fix.** The ranks learn another host's addresses in their first message, and `--hosts` names one. A host avoids an address that the other has too, then prefers a subnet that they share,
and then what is no bridge. The runtime under `mpirun` and `lastin doctor` know no peer when they choose, and have only the last rule.

**Test.** `test_hosts_named_as_loopback_pass_over_their_own_networks` in `tests/e2e/test_sites.py`, and `Interfaces` in `tests/net/`.

**Rejected.** A list of names such as `docker0`, or the default route, which compute nodes often lack.
