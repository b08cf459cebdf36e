"""The probe reads CPython's structures itself. LASTIN_PYTHONS names further interpreters."""

import os
import sys

import pytest

from bench.mpi.jobs import PROGRAMS
from conftest import BUILD


@pytest.mark.parametrize("python", [sys.executable, *os.environ.get("LASTIN_PYTHONS", "").split()])
def test_frames_are_those_that_python_gives(lastin, python):
    job = lastin.spawn(python, PROGRAMS / "read_frames.py", BUILD / "lib" / "libframe_reader.so")
    assert job.communicate(timeout=120) == ("done\n", "")
