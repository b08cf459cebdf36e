# A launcher that is restarted before the run begins is refused

Fixed. Found by a model testing 1593be0.

**How it showed.** Host 1 was stopped and started again while hosts 0 and 1 waited for host 2. It was told to "give all
the same key, and each its own index". The others then began, and failed with "node 1 is gone".

**Cause,** as read in the code. `Rendezvous::accept_children` keeps a child's link after it has closed, refuses that
index from then on, and later reads the dead launcher's offer from it.

**Fix.** A party forgets a child whose link has closed when the next one calls.

**Test.** `test_a_launcher_can_be_started_again_while_another_is_still_missing` in `tests/e2e/test_hosts.py`.
