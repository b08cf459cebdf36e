# `verify --repair` does not wait for a collector that is catching up

Fixed. Found by a model testing 1593be0.

**How it showed.** It exited with 3 after 1.7 s.

**Cause.** Such a collector was noted as unreachable, and those are not waited for.

**Fix.** It first waits for as long as such a collector goes on storing.

**Test.** `test_repair_waits_for_a_collector_that_is_catching_up` in `tests/e2e/test_store_evidence.py`.

**Cost.** With a frozen disk it waits 20 s before it says so.
