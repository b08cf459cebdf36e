"""delays.py STEPS TRUTH_PREFIX: as delays.c, with mpi4py's pickled messages."""

import sys
import time

from mpi4py import MPI

world = MPI.COMM_WORLD
rank, size = world.rank, world.size


def physics(delayed):
    time.sleep(0.0053 if delayed else 0.0003)
    world.send(None, MPI.PROC_NULL)


with open(f"{sys.argv[2]}.{rank}", "w", buffering=1 << 22) as truth:
    total = 0.0
    for step in range(int(sys.argv[1])):
        slow = (step // 4 * 7 + step // 32) % size
        hop = (rank - slow) % size
        delayed = step >= 40 and step % 4 == 0 and rank == slow
        physics(delayed)
        if hop > 0:
            total += world.recv()
        time.sleep(0.0001)
        if hop < size - 1:
            world.send(total / 3 + rank, (rank + 1) % size)
        arrived = time.monotonic_ns()
        world.Barrier()
        with open("/proc/thread-self/schedstat") as counts:
            print(arrived, int(delayed), counts.read().split()[1], file=truth)
if rank == 0:
    print(total.hex())
