# A slow `atexit` handler killed a Python 3.8 rank

Fixed. Found by a model testing 535f446.

**How it showed.** SIGSEGV before the output was written.

**Cause.** Once 3.8 has begun to shut down, `Py_AddPendingCall` raises an error without the interpreter's lock. `Py_IsInitialized` is still true then.

**Fix.** Under 3.8 the probe first reads the flag that the function would test. Its offset is from the headers of 3.8.18. No public function tells of it, and it is set before any `atexit` handler could say so.

**Cost.** Such handlers have no Python stacks in 3.8. The flag can still be set in the few instructions between the two readings.

**Test.** `test_python_3_8_gets_no_call_that_it_cannot_take` in `tests/e2e/test_mpi_harmless.py`. Debian has no 3.8, so that uses a stand-in for its functions. The finder's program was run with 3.8.18.
