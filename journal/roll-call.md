# Learning whether every rank has the preload

## The problem

Profiled ranks meet in collectives inside `MPI_Init`. A rank without the preload never enters them, so the job hangs. Under an `mpirun`
the ranks first ask through MPI's name service. Under `srun`, and above 1,024 ranks, they waited in an `MPI_Ibarrier`, said after 10 s what
might be wrong, and hung on until the time limit.

## Options

Only the last was built.

| Way | Why not, or what it costs |
| --- | --- |
| Abandon the `MPI_Ibarrier` | It would match the bare rank's first non-blocking collective. |
| Messages with a rare tag | A bare rank's wildcard receive takes them. |
| Abort after a time | No hang, but the profiler has then ended the job. |
| The launcher's key-value store | PMI-1, PMI-2 and PMIx each need their own code, used behind the library's back. |
| Datagrams to `lastin mpi` | It would have to listen beyond loopback before it knows that the job spans hosts. |
| A shared folder | It needs one, which a job that runs its own collectors has anyway. |

## Choice

The folder, wherever the name service is not used. A host's ranks append to one file, which is safe on NFS since they share a kernel.
The verdict is a folder that is renamed into place. It was a symbolic link, until small jobs came to use the folder too, whose file systems may have none. Either is atomic, so any rank may give up at any time, and all still agree. 1,200 threads as ranks took
0.7 s on a local disk. It has not run on NFS or Lustre.

The name service stays for `mpirun` with standing collectors, because it needs no folder. A job with a store always uses that, since it is [quicker](start-and-end-by-tree.md) and [can be given up](waits-of-the-application.md). A job under `srun` with standing collectors and no shared folder
now needs `LASTIN_ROLL_CALL=off`. Falling back to the barrier by itself is not safe: a rank that cannot see the folder would wait
there for ranks that had given it up.
