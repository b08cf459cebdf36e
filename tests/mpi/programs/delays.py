"""delays.py STEPS TRUTH_PREFIX: as delays.c, with mpi4py's pickled messages."""

import resource
import sys
import time
from pathlib import Path

from mpi4py import MPI

world = MPI.COMM_WORLD
rank, size = world.rank, world.size
losses = []
queued = 0


def read_clocks():
    sleeps = resource.getrusage(resource.RUSAGE_THREAD).ru_nvcsw
    return sleeps, time.thread_time_ns(), time.monotonic_ns()


lap_start = read_clocks()


def end_lap(usual_us=None, delay_us=0):
    """As in losses.h. With no usual length, a lap loses its time off the core."""
    global lap_start, queued
    sleeps_before, cpu_before, began = lap_start
    lap_start = sleeps, cpu, now = read_clocks()
    usual = cpu - cpu_before if usual_us is None else 1000 * usual_us
    asked = 1000 * ((usual_us or 0) + delay_us)
    off_core, stolen = now - began - (cpu - cpu_before) - asked, 0
    if off_core >= 250_000:
        queued_before = queued
        queued = int(Path("/proc/thread-self/schedstat").read_text().split()[1])
        if sleeps - sleeps_before <= (asked > 0):
            stolen = max(0, off_core - (queued - queued_before))
    losses.append(f"{began} {now} {now - began - usual} {int(delay_us > 0)} {stolen}\n")
    return time.monotonic_ns()


def nap(usual_us, delay_us=0):
    end_lap()
    time.sleep((usual_us + delay_us) / 1e6)
    end_lap(usual_us, delay_us)


def physics(delayed):
    nap(300, 5000 if delayed else 0)
    world.send(None, MPI.PROC_NULL)


with open(f"{sys.argv[2]}.{rank}", "w", buffering=1 << 22) as truth:
    total = 0.0
    for step in range(int(sys.argv[1])):
        slow = (step // 3 * 7 + step // 24) % size
        hop = (rank - slow) % size
        delayed = step >= 40 and (step - 40) % 3 == 0 and rank == slow
        physics(delayed)
        if hop > 0:
            total += world.recv()
        nap(100)
        if hop < size - 1:
            world.send(total / 3 + rank, (rank + 1) % size)
        arrived = end_lap()
        world.Barrier()
        print(arrived, end_lap(), 0, file=truth)
        end_lap(0)
with open(f"{sys.argv[2]}.{rank}.lost", "w") as file:
    file.writelines(losses)
if rank == 0:
    print(total.hex())
