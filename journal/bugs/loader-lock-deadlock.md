# The probe waited for the loader's lock

Fixed. Found by a model testing this round's fixes. 1593be0 has it too.

**How it showed.** One Python thread listed libraries, holding that lock and wanting Python's. Another called MPI from a new place while it held Python's.

**Cause.** The probe found an address's library with `dl_iterate_phdr`. So does the unwinder in the archive.

**Fix.** Both ask `_dl_find_object`, which takes no lock.

**Test.** `test_odd_threads_and_stacks_work_as_they_do_alone` in `tests/e2e/test_mpi_harmless.py`.

**Without that call.** Before glibc 2.35, and for a library whose headers a tool has moved, the object is found in `/proc/self/maps`. Reading the loader's list without its lock would race with `dlclose`.
What is found is kept, and checked against the object's first bytes at each use: `test_a_call_from_a_patched_library_does_not_wait_for_the_loaders_lock` in `tests/e2e/test_mpi_call_sites.py`.
