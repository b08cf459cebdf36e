"""Ranks' calls are paired as MPI pairs them, wherever and in whatever order they are made."""

import pytest

from bench.mpi.jobs import MPICH, OPENMPI
from conftest import wait_until
from mpi_programs import (  # noqa: F401
    build, counts, each_library, mpirun, record, sanitizer_options, saved)


@each_library
def test_communicators_that_callbacks_make_use_and_free(lastin, build, library):
    record(lastin, library, 2, build(library, "callbacks.c"), "private_copies")
    found = counts(lastin)
    assert [found.pop(name) for name in ("copy", "first", "second", "world")] == [5, 1, 1, 0]
    assert list(found.values()) == [2] * 8 and all(".split" in name for name in found)


@each_library
def test_a_communicator_that_a_callback_frees_in_each_step_is_one_barrier(lastin, build, library):
    record(lastin, library, 2, build(library, "callbacks.c"), "private_in_each_step")
    assert counts(lastin) == {"world": 0, "world.dup0": 20, "world.dup0.dup0": 20}


@each_library
@pytest.mark.parametrize("case, count", [("jump", 5), ("meet_in_handler", 8)])
def test_collectives_in_and_after_an_error_handler_count(lastin, build, library, case, count):
    record(lastin, library, 2, build(library, "callbacks.c"), case)
    assert len(saved(lastin)) == count


@each_library
@pytest.mark.parametrize("transport", ["auto", "udp"])
def test_persistent_collectives_started_in_different_orders(
        lastin, build, library, transport, monkeypatch):
    """They count in rank 0's order. Between hosts the last rank may be one of a tie."""
    monkeypatch.setenv("LASTIN_TRANSPORT", transport)
    record(lastin, library, 2, build(library, "matching.c"), "crossed_starts")
    assert counts(lastin) == {"world": 120}
    last = [one["last"] for one in saved(lastin)]
    assert all(rank in ranks for rank, ranks in zip([1, 0, 0] * 40, last))
    assert transport == "udp" or last == [[1], [0], [0]] * 40


@each_library
def test_a_collective_that_is_refused_on_one_rank_is_no_generation(lastin, build, library):
    record(lastin, library, 2, build(library, "matching.c"), "refused")
    assert [one["last"] for one in saved(lastin)] == [[0], [1]] * 20


def test_persistent_collectives_of_a_remade_communicator(lastin, build):
    record(lastin, MPICH, 2, build(MPICH, "matching.c"), "remade_starts")
    assert counts(lastin) == {"world": 0, "world.dup0": 80}


def test_inter_communicators_that_threads_make_at_once(lastin, build):
    record(lastin, OPENMPI, 2, build(OPENMPI, "matching.c"), "bridges")
    for name, late in (("ocean", 0), ("ice", 1)):
        assert [one["last"] for one in saved(lastin, name)] == [[late]] * 200


@pytest.mark.parametrize("case, ranks", [("overlapping", 5), ("port", 2)])
def test_inter_communicators_are_told_apart_however_they_are_made(lastin, build, case, ranks):
    record(lastin, OPENMPI, ranks, build(OPENMPI, "matching.c"), case)
    assert len(saved(lastin, "ocean")) == len(saved(lastin, "ice")) == 1


def test_a_delay_before_a_new_threads_first_call_is_the_cause(lastin, build):
    record(lastin, OPENMPI, 2, build(OPENMPI, "matching.c"), "new_threads")
    cause = saved(lastin)[30]["cause"]
    assert (cause["kind"], cause["node"]) == ("op", 1) and "meet_after" in cause["op"], cause
    assert cause["excess_ns"] > 300_000_000, cause


def test_a_name_is_the_one_that_the_lowest_rank_had_at_its_first_generation(lastin, build):
    job = lastin.start("mpi", "--", *mpirun(OPENMPI, 2, build(OPENMPI, "matching.c"), "names"))
    wait_until(lambda: "world.dup0" in lastin.run("status", status=None).stdout,
               what="status showing the wait for rank 0")
    (lastin.folder / "go").touch()
    assert job.wait(timeout=60) == 0
    assert {name for name, count in counts(lastin).items() if count > 0} == {
        "world", "ocean", "setup", "world.dup2"}
