"""Runs slow_link.c on hosts that are network namespaces."""

from bench.mpi.jobs import OPENMPI

NAMES = ["n1", "n2", "n3", "n4"]


def run_ring(hosts, program, *words):
    """Returns each step's length by the program's own clock."""
    done = hosts.hub.run("mpi", "--", *hosts.mpirun(OPENMPI, 1), program, *words)
    return [int(line) for line in done.stdout.split()]
