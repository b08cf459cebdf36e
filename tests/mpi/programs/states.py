"""As states.c, for Python: states.py KIND STEPS [LIBRARY]."""

import ctypes
import gc
import sys
import time

from mpi4py import MPI

DELAY_S = 0.012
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


def in_loop():
    compute_for(DELAY_S)


def run(delay, steps, barrier):
    for step in range(steps):
        if MPI.COMM_WORLD.rank == MPI.COMM_WORLD.size - 1 and step >= 20 and step % 5 == 0:
            delay()
        compute_for(0.001)
        barrier()


run(globals()[f"in_{sys.argv[1]}"], int(sys.argv[2]),
    ctypes.CDLL(sys.argv[3]).meet_the_others if len(sys.argv) > 3 else MPI.COMM_WORLD.Barrier)
