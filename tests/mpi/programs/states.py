"""As states.c, for Python: states.py KIND STEPS [DELAY_MS [EVERY [LIBRARY]]]."""

import ctypes
import gc
import sys
import time

from mpi4py import MPI

FIRST_DELAY = 20
DELAY_S = float(sys.argv[3]) / 1000 if len(sys.argv) > 3 else 0.012
EVERY = int(sys.argv[4]) if len(sys.argv) > 4 else 5
kept = [[number] for number in range(400_000)]


def compute_for(seconds):
    until_s = time.thread_time() + seconds
    while time.thread_time() < until_s:
        pass


def in_collector():
    until_s = time.thread_time() + DELAY_S
    while time.thread_time() < until_s:
        gc.collect()


def in_sleep():
    time.sleep(DELAY_S)


def in_late_sleep():
    time.sleep(DELAY_S)


def in_loop():
    compute_for(DELAY_S)


def mark():
    """As in step_clocks.h."""
    cpu_ns = time.thread_time_ns()
    return f"{time.monotonic_ns()} {cpu_ns}"


def run(delay, steps, barrier):
    rank, lines = MPI.COMM_WORLD.rank, []
    for step in range(steps):
        if delay is in_late_sleep:
            compute_for(0.035)
        if rank == MPI.COMM_WORLD.size - 1 and step in range(FIRST_DELAY, steps, EVERY):
            delay()
        compute_for(0.001)
        arrived = mark()
        barrier()
        lines.append(f"{arrived} {mark()}\n")
    with open(f"clocks.{rank}", "w") as file:
        file.writelines(lines)


run(globals()[f"in_{sys.argv[1]}"], int(sys.argv[2]),
    ctypes.CDLL(sys.argv[5]).meet_the_others if len(sys.argv) > 5 else MPI.COMM_WORLD.Barrier)
