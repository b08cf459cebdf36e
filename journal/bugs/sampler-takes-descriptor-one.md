# The watchdog took a rank's closed standard output

Fixed. Found by a model testing 535f446.

**How it showed.** A program closed its output, was slow, and called `dup`. All later output was lost.

**Cause.** A perf event got the lowest free descriptor. So did each file of `/proc` that a look read, for a moment.

**Fix.** `above_standard` moves each descriptor that lastin keeps, in the probe and in `Fd`. That still takes the number for a moment. So a thread that calls MPI opens its own files and its event for long ops itself, and the watchdog keeps the first six threads' files open. It opens no others while a standard descriptor is closed.

**Thought through, and not built.** A descriptor table of the watchdog's own. Timers and events are used from both sides, and tools such as Darshan and ThreadSanitizer track files by number for the whole process.

**A first version** kept every thread's files. A model that tested it found that a rank of 128 threads could open 742 files, where it had been 873.

**Cost.** Up to 14 descriptors. With over six threads, or as a further thread is first sampled, the watchdog can still take a standard descriptor for some microseconds, if it is closed at just that moment.

**Test.** `test_descriptors_signals_and_stacks_are_as_the_program_left_them[redirect]` in `tests/e2e/test_mpi_sampling.py`, which closes and fills all three without pause.
