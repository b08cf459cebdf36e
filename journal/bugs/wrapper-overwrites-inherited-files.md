# A wrapper's `exec 3>&1` fails the run

Fixed. Found by a model testing 1593be0.

**How it showed.** With `exec 3>&1` before the program, node 0 failed with "getsockname: Socket operation on
non-socket". With three nodes, each of 3 to 6 failed the run, and 7 to 9 did not.

**Cause,** as read in the code. `BootstrapDescriptors::hand_over` passes the files under the numbers that they have in
the launcher, which begin at 3. Shells keep those up to 9 for scripts.

**Fix.** Nodes inherit their files at 10 and above.

**Test.** `test_a_wrapper_script_may_use_the_descriptors_that_shells_keep_for_it` in `tests/e2e/test_prefix.py`.
