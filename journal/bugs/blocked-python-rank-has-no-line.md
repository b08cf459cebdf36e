# A Python rank that hung in a blocking call had no function

Fixed. Found by a model testing 535f446.

**How it showed.** An mpi4py rank hung in `time.sleep`. It was named, but its stack was `clock_nanosleep < python3.11+0x5d64b3 < ...`, with no function or line of the program.

**Cause.** The main thread told its frames in a pending call, which runs only when the blocking call returns.

**Fix.** Once that thread is blocked 100 ms past its time, the watchdog reads its frames too. It copies each word by `process_vm_readv`, and keeps the result only if the thread's CPU clock has not moved.
So the probe now decodes line tables and texts itself, for its own thread as well.

**Not built.** Calling Python's functions on the other thread's objects. If that woke and freed them, they would crash or raise an error in the program. A side process would contain only the crash.

**Cost.** Some twenty system calls at each such look, and a second place in the ring of samples.

**Test.** `test_a_python_rank_that_hangs_in_a_blocking_call_has_its_function` in `tests/e2e/test_mpi_hangs.py`. `tests/e2e/test_python_frames.py` holds the reader against Python's own account, and was run with 3.8 to 3.14.
