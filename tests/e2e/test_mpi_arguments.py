"""The probe reads no argument that the library would not, and passes none that changes a job."""

import subprocess

import pytest

from bench.mpi.jobs import INSTALLED, LIBRARIES, MPICH
from mpi_programs import (  # noqa: F401
    SANITIZER, build, counts, mpirun, record, sanitizer_options, saved)

each_installed = pytest.mark.parametrize("library", LIBRARIES if SANITIZER else INSTALLED,
                                         ids=lambda one: one.name)


def test_a_type_that_the_library_ignores_is_not_asked_about(lastin, build):  # noqa: F811
    record(lastin, MPICH, 4, build(MPICH, "ignored_types.c"))
    assert counts(lastin)["world"] == 2


def run_alone(library, *command):
    return subprocess.run(list(map(str, mpirun(library, 2, *command))), capture_output=True,
                          text=True, timeout=120)


@each_installed
def test_receives_fail_as_alone_with_wildcards_about(lastin, build, library):  # noqa: F811
    program = build(library, "failed_requests.c")
    alone = run_alone(library, program)
    assert alone.returncode == 0 and len(alone.stdout.splitlines()) == 66
    assert record(lastin, library, 2, program).stdout == alone.stdout
    assert counts(lastin)["world"] == 65


@each_installed
def test_a_failed_receive_beside_a_wildcard_ends_the_job_as_alone(
        lastin, build, library):  # noqa: F811
    command = build(library, "failed_requests.c"), "fatal"
    record(lastin, library, 2, *command, status=run_alone(library, *command).returncode)


@each_installed
def test_a_wildcard_whose_status_is_ignored_leads_to_its_sender(
        lastin, build, library):  # noqa: F811
    record(lastin, library, 3, build(library, "decoy_sender.c"))
    paths = [[link["node"] for link in one["chain"]] for one in saved(lastin)]
    # A chain begins with its latest link. Rank 0 can also wait for rank 2, but only at its end.
    senders = [next((node for node in path if node != 0), None) for path in paths if path[0] == 0]
    assert senders.count(1) > len(paths) / 2, paths
