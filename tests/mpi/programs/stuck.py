"""Rank 1 hangs in a blocking call after 20 steps."""

import time

from mpi4py import MPI


def read_forcing():
    time.sleep(1000)


for step in range(21):
    if step == 20 and MPI.COMM_WORLD.rank == 1:
        read_forcing()
    MPI.COMM_WORLD.Barrier()
