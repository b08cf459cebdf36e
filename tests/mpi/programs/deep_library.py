"""A model that reaches MPI only through the library of deep_library.c, whose path it is given."""

import ctypes
import sys
import time

from mpi4py import MPI  # noqa: F401

library = ctypes.CDLL(sys.argv[1])


def barotropic():
    library.library_gather()
    time.sleep(0.002)
    library.library_solve()


def hour():
    barotropic()


def day():
    hour()


def month():
    day()


def year():
    month()


def run():
    for _ in range(60):
        year()


run()
