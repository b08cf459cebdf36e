# An MPI call from a coroutine killed the job

Fixed. Found by a model testing this round's fixes. 1593be0 has it too.

**How it showed.** SIGSEGV at the first MPI call of a minicoro task, fewer than five frames from its entry.

**Cause.** The stack ends in a dummy return address. The unwinder finds no rules for it, and reads the code there before it calls back.

**Fix.** The probe's own copy of the unwinder gets the rules of a last frame in that case (`src/probe/mpi/unwind_lookup.cpp`).

**Test.** `test_odd_threads_and_stacks_work_as_they_do_alone` in `tests/e2e/test_mpi_harmless.py`.

**Left.** A stale address that lies in real code is followed, as any unwinder does. No library was seen to leave one.
