"""Fixtures for the MPI tests."""

import functools
import os

import pytest

from bench.mpi import jobs
from conftest import CORES

SANITIZER = os.environ.get("LASTIN_SANITIZER", "")
# MPICH polls without yielding, so timing means little with more ranks than cores.
RANKS = 4 if CORES >= 4 else 2

each_library = pytest.mark.parametrize("library", jobs.LIBRARIES, ids=lambda one: one.name)


@pytest.fixture(scope="session")
def build(tmp_path_factory):
    folder = tmp_path_factory.mktemp("programs")
    return functools.cache(
        lambda library, name, *flags: library.build(jobs.PROGRAMS / name, folder, *flags))


@pytest.fixture(autouse=True)
def sanitizer_options(monkeypatch):
    """The preloaded library comes before the sanitizer's, and MPI libraries leak and race."""
    for name, more in (("ASAN_OPTIONS", "verify_asan_link_order=0:detect_leaks=0"),
                       ("TSAN_OPTIONS", "ignore_noninstrumented_modules=1")):
        monkeypatch.setenv(name, f"{os.environ.get(name, '')}:{more}")
    if SANITIZER:
        monkeypatch.setenv("UCX_MEM_EVENTS", "no")


def mpirun(library, ranks, *command):
    return [*library.launcher(), "-n", ranks, *command]


def record(lastin, library, ranks, *command, **options):
    return lastin.run("mpi", "--", *mpirun(library, ranks, *command), **options)


def saved(lastin, barrier="world"):
    """Its generations, all of which must have been saved."""
    records = lastin.json("list", barrier, "--chains")
    assert [row["state"] for row in lastin.json("barriers") if row["state"] != "ended"] == []
    assert [one for one in records if one["state"] != "saved"] == []
    return records


def counts(lastin):
    rows = lastin.json("barriers")
    assert all(row["dropped"] == 0 and row["pending"] == 0 for row in rows), rows
    return {row["barrier"]: row["saved"] for row in rows}
