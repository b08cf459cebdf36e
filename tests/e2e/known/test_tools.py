"""Open bugs of the operator's tools and the readers."""

import os

import pytest

from bench.mpi.jobs import OPENMPI
from conftest import json_lines
from known_issues import known_issue, promised
from mpi_programs import build, mpirun, sanitizer_options  # noqa: F401


@pytest.fixture
def unlike_guesses(lastin, build):  # noqa: F811
    """Two runs of 30 steps of one program. The slow solver's iterations are taken for steps."""
    program = build(OPENMPI, "restarted_model.c")
    for run, times in ("exp-1", (40_000, 40_000)), ("exp-2", (100_000, 0)):
        lastin.run("mpi", "--run", run, "--", *mpirun(OPENMPI, 1, program, 1, 30, *times))


@known_issue("compare-pairs-unlike-guesses")
def test_compare_does_not_hold_one_loop_against_another(lastin, unlike_guesses):
    done = lastin.run("compare", "exp-1", "exp-2", "--json", status=None)
    with promised():
        assert [row for row in json_lines(done.stdout)
                if not row["doubt"] and row["before"]["saved"] != row["after"]["saved"]] == []


@known_issue("doctor-ignores-store-variable")
def test_the_doctor_tries_the_store_that_the_variable_names(lastin):
    store = lastin.key_file("file") / "store"
    lastin.run("doctor", "--store", store, status=1)
    [host] = lastin.json("doctor", status=None, env={**os.environ, "LASTIN_STORE": str(store)})
    with promised():
        assert any("cannot write" in problem for problem in host["problems"])
