"""held_lock.py LIBRARY: a thread sends while the main one holds Python's lock in a barrier."""

import ctypes
import sys
import threading

from mpi4py import MPI

world = MPI.COMM_WORLD
meet_with_the_lock = ctypes.PyDLL(sys.argv[1]).meet_the_others
sys.setswitchinterval(10)  # So the sender has the lock until mpi4py gives it up.


def échange():
    for _ in range(200):
        sender = threading.Thread(target=world.Send, args=(bytearray(8), 1))
        sender.start() if world.rank == 0 else world.Recv(bytearray(8), 0)
        meet_with_the_lock()


échange()
