# work-between-polls-is-waiting

Fixed, but for very short pieces and ranks with a window. Found by a model testing 1593be0.

**How it showed.** A rank works for 40 ms longer, in pieces of 200 us between failed polls. The cause was a wait of unknown cause on that rank.

**Cause.** A run of polls was one wait, with whatever wait or successful poll came next, unless a gap in it was over a millisecond.

**Fix.** A loop that spins between polls while it waits has the same gaps, so a lower limit would charge waiters. But that loop ends when one of its own polls succeeds.
So a run that is mostly on the CPU between its polls is work if a blocking call follows, and up to the first poll from the place that succeeds (`src/timeline/poll_run.h`).
Such a run is sampled like other work.

A model then had a rank wait for a flag in a window, with `MPI_Iprobe` for progress and 5 us between, and it was blamed. So pieces under 20 us are no work, and a rank with a window keeps the old rule.

**Test.** `tests/agent/poll_run_test.cpp`, and the tests of polls in `tests/e2e/test_mpi_uneven_models.py`.

**Cost.** One more clock reading in a failed poll. A poll of about 70 ns took 3 to 7 ns longer.

**Left.** A loop that works until its own poll succeeds is a wait, as it should be: it would have ended sooner with the message. In those two other cases a delay between polls still reads `unknown`.
No times can tell those from backing off, so that is a limit, and a region around the work settles it. Both have tests beside the others.
The reverse holds too: a rank that waits outside MPI, and backs off for 20 us or more between polls, writes the same entries as one that works. It counts as working, as it would with no polls at all.
