# stop-of-all-ranks-blames-one

Fixed. Found by a model testing 5d82d853, and mended by another. 0.4.0 has it too.

## How it showed

16 ranks on four hosts were all stopped for 0.7 s while their agents ran on, as after SIGTSTP to Open MPI's `mpirun`. In 8 of 90 stops
one rank was charged all of it, and `top --by rank` put that rank first.

## Cause

A stop is common only if every peer is known to have been stopped. A watchdog learns of a stop by `EINTR`, so it notes nothing if it is
looking at its thread just then, or an alarm is due. One such rank was enough, and the odds grow with the ranks. The fall-back in
`Ranks::halted_ns` held only if the agent had been absent too.

With that mended, 3 of 90 stops were still wrong. The path's rank had been stopped in a call that awaited no other rank, there a message to
itself, so nobody was asked. The first guess for these, a note that came too late for `was_continued`, was not borne out.

## Fix

In a turn in which none of its ranks has written, the agent asks the kernel whether they are all stopped, and keeps those periods.
The first rank that is not ends the search. So a host in a long op costs one read of `/proc` every 40 ms, and a busy one nothing.

If a call had no peer to ask, and all ranks of its host were stopped meanwhile, the walk asks those that the rank's work is held against.

## Test

`StopOfAll` in `tests/agent/stop_of_all_test.cpp`. It also holds the opposite: a stop of one rank or host is still theirs, whether
the others spin or sleep.

## What lost

The first version also counted a tracer's stops. A model testing it ran one rank a host under `strace`: the waiters were mostly found held
at a system call, and a late rank was rightly charged in 1 of 20 steps. Only a signal's stop counts now.

It also asked the whole job about a call with no peer. The same model paused another component's agent, and a stopped rank read `unknown`
in 10 of 12 stops.

Neither of these was built:

- Counting a peer as stopped unless something shows that it ran. A rank that sleeps or naps in its wait writes one loss for the whole call,
  just as a stopped one does, and its watchdog first samples a call after 500 ms. A stop of one host would then have read as a stop of all.
- A watchdog that misses nothing. That takes another thread in each rank, or a pending signal that could cancel one of the program's.

## What is left

The same model found two cases that 0.4.0 has too. There was no time to try either.

- A stop of all ranks inside `MPI_File_write_at` is still charged to the rank on the path, since `end_wait` takes such a call for its own op.
- A stop of one host reads `unknown` if it falls in a collective of only that host's ranks.
