"""Agents wait for ranks that are still at work in MPI_Finalize."""

import os

from bench.mpi.jobs import OPENMPI
from mpi_programs import build, record, sanitizer_options, saved  # noqa: F401


def test_a_run_with_a_slow_callback_on_one_host_reads_ended(lastin, build):  # noqa: F811
    record(lastin, OPENMPI, 3, build(OPENMPI, "endings.c"), "slow_callback",
           env={**os.environ, "LASTIN_TRANSPORT": "udp"})
    [run] = lastin.json("runs")
    assert run["state"] == "ended" and len(saved(lastin)) == 5
