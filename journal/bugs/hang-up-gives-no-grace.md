# A closed terminal kills the nodes with no grace

Fixed. Found by a model testing 1593be0.

**How it showed.** A program that writes a checkpoint half a second after SIGHUP did so in 4 of 4 runs alone, and in
none of 4 under `lastin run`.

**Cause,** as read in the code. A hang-up brings two SIGHUPs: the shell passes one on, and the kernel sends another when
the shell exits. `Supervisor::on_signal` takes the second for an order to kill.

**Fix.** Another SIGHUP is never an order to kill.

**Test.** `test_a_node_has_its_grace_when_the_terminal_is_closed` in `tests/e2e/test_signals.py`.
