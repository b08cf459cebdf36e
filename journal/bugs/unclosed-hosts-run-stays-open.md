# A run over hosts stays open if its nodes exit without closing

Fixed. Found by a model testing 1593be0.

**How it showed.** Two hosts' nodes returned from `main` without `lastin_close`, and both launchers exited with 0. The
run stayed `open`, with 49 of 60 generations. On one host it reads `incomplete`. A program that never joins does the
same.

**Cause,** as read in the code. `Launch::run` leaves a note after a clean exit only if it is the run's one launcher.

**Fix.** Launchers report a clean end up their tree, and host 0 leaves the note once all have. It waits up to 5 s for
them, so a run whose hosts end further apart, or have lost a link, gets none. It then reads `incomplete` or [`silent`](wholly-killed-run-stays-open.md).

**Test.** `test_a_run_over_hosts_is_over_when_all_its_nodes_have_exited` in `tests/e2e/test_hosts.py`.
