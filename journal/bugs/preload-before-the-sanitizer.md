# A test's preload came before AddressSanitizer

**Found by** the gate: `test_a_store_reads_the_same_on_a_file_system_without_locks` failed under ASan, every time. It had been written as a known issue, and those run only in the release build.

**Cause.** ASan refuses to start behind another preloaded library unless it is told not to check.

**Fix.** `preloading()` in tests/e2e/conftest.py gives such an environment to all tests that need one. The test's assertion is unchanged.
