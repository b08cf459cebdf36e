import sys
import time

from mpi4py import MPI


def read_forcing():
    while True:
        if sys.argv[1] == "sleep":
            time.sleep(1000)


for step in range(1000):
    time.sleep(0.01)
    if step == 50 and MPI.COMM_WORLD.rank == 1:
        read_forcing()
    MPI.COMM_WORLD.Barrier()
