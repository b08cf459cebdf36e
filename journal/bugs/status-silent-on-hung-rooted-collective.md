# status-silent-on-hung-rooted-collective

`status` said "running" while a job hung in a collective that is no generation.

Fixed. Found by a model testing 1593be0.

## How it showed

Rank 2 never reached an `MPI_Reduce`, in which rank 0 waited. Six seconds later `status` named nobody.

## Cause

Agents looked for missing members only in generations. The timeline's keys for other collectives are hashes, which do not say who is behind.

## Fix

Each rank counts those collectives for each communicator, with its windows and files, in its segment. While generations stand still,
agents pass the least and the highest count up the tree (`src/agent/missing/laggards.h`). After a second with no change the root names the ranks
with the least; after 4 s if the communicator has no barrier yet, since that makes one.

A first design took an agent that had not reported to be at zero. That would name ranks that had freed the communicator long ago.

It costs one store for each such call, and a small message when the counts change during a pause. It does not cover
a file or window whose communicator has been freed.

`MPI_Comm_create_group` and its like have no communicator to count on. Ranks count them by group, and after a wait of 2 to 3 s the first agent asks
the group's agents, and names the missing under `world` (`src/agent/missing/group_waits.h`). In `MPI_Intercomm_create` a rank knows only its own side, so
nobody is named if all of the other side stay away.

## Test

`tests/e2e/test_mpi_hangs.py`.
