# `--hosts` missed differing settings, and named the wrong host

Fixed. Found by a model testing 1593be0.

**How it showed.** Another `--node-timeout` passed. Host 0's own slip was put on host 1, and so was a missing host 10.

**Cause.** Four settings were compared, with host 0's alone. A party called its parent only once its children had come.

**Fix.** All of the table's settings are compared, with those of the majority. A party that waits tells its parent for
whom.

**Test.** `test_the_host_whose_settings_differ_is_named` in `tests/e2e/test_hosts.py`.

Another `--store` passed at first, since hosts may mount one folder at different paths. A host that is given another path now looks there for
the run's folder, and all stop if it does not show in 5 s: `test_a_host_that_is_given_another_store_is_named`.
