# The watchdog took a rank's closed standard output

Fixed. Found by a model testing 535f446.

**How it showed.** A program closed its output, was slow, and called `dup`. All later output was lost.

**Cause.** A perf event got the lowest free descriptor. So did each file of `/proc` that a look read, for a moment.

**Fix.** `above_standard` moves each descriptor that lastin keeps, in the probe and in `Fd`. That still takes the number for a moment. So a thread that calls MPI opens its own files and its event for long ops itself, and the watchdog keeps files open and reads them again.

**Thought through, and not built.** A descriptor table of the watchdog's own. Timers and events are used from both sides, and tools such as Darshan and ThreadSanitizer track files by number for the whole process.

**Cost.** One or two descriptors for each sampled thread. For a further thread, the watchdog still opens them once, and so can hold a closed standard descriptor for some microseconds.

**Test.** `test_descriptors_signals_and_stacks_are_as_the_program_left_them[redirect]` in `tests/e2e/test_mpi_sampling.py`, which closes and fills all three without pause.
