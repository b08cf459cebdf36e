import os
import signal
import sys
import time
from array import array

from mpi4py import MPI

if sys.argv[1] != "control":  # So that files are closed when the batch system's time is up.
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
world = MPI.COMM_WORLD


def wait_for_forcing():
    open("hung", "w").close()
    while not os.path.exists("forcing.nc"):
        time.sleep(0.5)


own, total = array("d", [1]), array("d", [0])
for step in range(1, 101):
    time.sleep(0.005)
    if step == 40 and world.rank == 1:
        wait_for_forcing()
    world.Allreduce(own, total)
