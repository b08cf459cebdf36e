# A node that exited with 0 was said to be gone with its launcher

Fixed. Found by a model testing 2afb4c4.

**How it showed.** With `--hosts`, a host's only node exited with 0 in mid-run. The others said that it "is gone, with the launcher".

**Cause.** A launcher's word that its nodes had ended well was passed on in the words for a launcher that had died.

**Fix.** They say that it exited with status 0, as on one host. Its own launcher still exits with 0, as the manual says of one whose nodes all do.

**Test.** `test_a_hosts_only_node_that_exits_with_0_is_not_taken_for_its_launchers_death` in `tests/e2e/test_hosts.py`.
