# mpich-hangs-in-finalize

Open. Found by a model testing 1593be0.

## How it showed

MPICH 4.0 over TCP can hang in `MPI_Finalize`, alone and with lastin.

## Cause

It lies in MPICH, and is not confirmed. [mpi-finalize.md](../mpi-finalize.md) has the counts.

## Fix

None beyond the pause of 50 ms, which still follows lastin's last meeting.

## Test

None shows it: it needs lost packets, or hundreds of ranks.
