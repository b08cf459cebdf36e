# Sampling corrupted the interpreter of Python 3.8

Fixed. Found by a model testing 535f446.

**How it showed.** SIGSEGV in `Py_FinalizeEx`, after any op of 10 ms in a function of C.

**Cause.** The private `_PyEval_SignalReceived` was given the interpreter. In 3.8 it takes another structure, and writes to it.

**Fix.** It is called only in 3.9 to 3.12. Their headers all declare it with the interpreter, and its body was read in a copy of 3.10. In 3.8, `Py_AddPendingCall` itself interrupts the main thread, so nothing is lost.

**Test.** `test_python_3_8_gets_no_call_that_it_cannot_take` in `tests/e2e/test_mpi_harmless.py`. Debian has no 3.8, so that uses a stand-in for its functions. The finder's program was run with 3.8.18.
