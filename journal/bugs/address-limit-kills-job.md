# A job that fitted `ulimit -v` alone ran out of memory

Open for a large hard limit. Found by a model testing 4885796.

**How it showed.** A mapping that succeeds alone failed.

**Cause.** A rank's timeline takes 85 MB of address space, and the watchdog's stack 2 MB.

**Fix.** The soft limit is raised by as much. If the hard one forbids that, and lastin would take over a quarter of what is left, the job runs unrecorded and says why.

**Test.** `test_a_program_can_still_map_all_that_its_limit_allows` in `tests/e2e/test_mpi_start_and_end.py`.

**Left.** A program that later comes within 100 MB of a larger hard limit still fails: `test_a_program_can_map_all_that_a_large_hard_limit_allows` in `tests/e2e/known/test_probe.py`.

| Tried | A rank maps, beyond what it does alone | Why not |
| --- | --- | --- |
| Today | 101 MB | |
| [Mapping a thread's lane when it is first used](../alternatives/lanes_mapped_on_use.patch) | 66 MB | The same jobs but a few still fail. Any use of a lane at its place in the segment would crash the rank, and only under such a limit. |
| Winning the space back, by one `malloc` arena for all threads | 30 MB less | It is what Open MPI's two threads had set aside. The setting holds for the program's threads too, which would queue for one lock. |

Giving the timeline up when the program runs short needs word of that, and `malloc` calls `mmap` inside the C library.

**Why no size mends it.** Every mapping counts towards the limit, shared or not, touched or not. A program may come as close to it as it likes, and nothing at `MPI_Init` says that it will.
So lastin must either take nothing under any hard limit, which would end recording at all sites that set one, or give all back before the kernel refuses.
It could stand in for `malloc` and `mmap` and try again, but a stack that cannot grow is a `SIGSEGV` with no call to try again. Nor can it unmap the timeline while the program's other threads may be writing to it, without a lock in every call.
