"""The functions that MPI gets in place of the program's callbacks."""

import subprocess

import pytest

from bench.mpi.jobs import MPICH, PROGRAMS
from mpi_programs import build, mpirun, record, sanitizer_options  # noqa: F401


@pytest.mark.parametrize("compiler, source", [
    ("mpifort", "failing_callback.F90"), ("mpicxx", "failing_callback.cpp")])
def test_a_failure_through_other_bindings_still_fails_mpichs_finalize(lastin, compiler, source):
    program = lastin.folder / "failing"
    subprocess.run([MPICH.tool(compiler), PROGRAMS / source, "-o", program], check=True)
    alone = lastin.spawn(*mpirun(MPICH, 1, program)).wait(timeout=60)
    assert alone != 0
    assert record(lastin, MPICH, 1, program, status=None).returncode != 0


@pytest.mark.parametrize("kind, words", [
    ("handlers", "error handlers"), ("keys", "different delete callbacks")])
def test_too_many_different_callbacks_are_reported(lastin, build, kind, words):
    assert words in record(lastin, MPICH, 1, build(MPICH, "many_callbacks.c"), kind).stderr
