"""The probe and its agent neither hang a job that ends alone, nor crash it."""

import contextlib
import json
import os
import subprocess

import psutil
import pytest

from bench.mpi.jobs import MPICH, OPENMPI, PROGRAMS
from conftest import free_ports, wait_until
from edge_jobs import agent_of, edges, ranks_of, wait_for_saved  # noqa: F401
from mpi_programs import (  # noqa: F401
    build, counts, each_library, mpirun, record, sanitizer_options, saved)


def build_plain(output, source, *flags):
    """With no sanitizer, which Python lacks, and whose own frames are large."""
    subprocess.run([OPENMPI.tool("mpicc"), "-g", "-w", PROGRAMS / source, "-o", output, *flags],
                   check=True)
    return output


@each_library
def test_a_program_may_communicate_from_the_callbacks_of_finalize(lastin, build, library):
    record(lastin, library, 3, build(library, "callbacks.c"), "farewell", timeout=60)
    assert len(saved(lastin)) == 5


def test_a_callback_that_fails_on_one_rank_does_not_hang_finalize(lastin, build):
    record(lastin, OPENMPI, 2, build(OPENMPI, "callbacks.c"), "failing", timeout=60)
    assert len(saved(lastin)) == 5


def test_a_callback_that_is_slow_on_one_rank_loses_nothing(lastin, build):
    record(lastin, OPENMPI, 3, build(OPENMPI, "callbacks.c"), "slow")
    assert len(saved(lastin)) == 5


@pytest.mark.parametrize("case", ["failing", "failing_world", "failing_old_key"])
def test_a_callback_that_fails_still_fails_mpichs_finalize(lastin, build, case):
    done = record(lastin, MPICH, 2, build(MPICH, "callbacks.c"), case, status=None, timeout=60)
    assert done.returncode != 0


def test_python_is_named_without_its_lock(lastin):
    library = build_plain(lastin.folder / "meeting.so", "meeting.c", "-shared", "-fPIC")
    record(lastin, OPENMPI, 2, "/usr/bin/python3", PROGRAMS / "held_lock.py", library, timeout=60)
    calls = [one["call"] for one in saved(lastin)]
    assert len(calls) == 200 and calls[0].startswith("<module>:21 > échange:18 > meet_the_others")


def test_little_of_the_callers_stack_is_used(lastin):
    program = build_plain(lastin.folder / "task", "small_stack.c", "-Wl,-z,now")
    assert int(record(lastin, OPENMPI, 1, program).stdout) < 5_000


def test_a_job_that_runs_within_a_small_stack_limit_still_does(lastin):
    program = lastin.folder / "task"
    subprocess.run([MPICH.tool("mpicc"), PROGRAMS / "callbacks.c", "-o", program], check=True)
    record(lastin, MPICH, 2, "prlimit", f"--stack={128 << 10}", program, "world")
    assert len(saved(lastin)) == 5


@pytest.mark.parametrize("case", [
    "cancel", "small_stack", "small_stack_early", "deep_handler", "coroutine", "loaders_lock"])
def test_odd_threads_and_stacks_work_as_they_do_alone(lastin, case):
    program = build_plain(lastin.folder / "task", "own_habits.c", "-D_GNU_SOURCE")
    record(lastin, OPENMPI, 1, program, case, timeout=60)
    assert len(saved(lastin)) == 30


@pytest.mark.parametrize("case, library", [
    ("jump", OPENMPI), ("jump", MPICH), ("slow", OPENMPI), ("group", OPENMPI), ("group", MPICH),
    ("fortran", OPENMPI)])
def test_a_call_that_is_refused_on_one_rank_shifts_no_generation(lastin, build, case, library):
    record(lastin, library, 2, build(library, "refused.c"), case, timeout=60)
    records = saved(lastin, "world.dup0" if case == "group" else "world")
    assert [one["last"] for one in records] == [[1], [0], [1], [0]]


@pytest.mark.fault
def test_a_stopped_agent_does_not_keep_a_failed_job_from_ending(lastin, edges):
    job = lastin.start("mpi", "--", *mpirun(MPICH, 2, edges(MPICH), "hang"))
    wait_for_saved(lastin, 20)
    rank = ranks_of(job)[0]
    agent = agent_of(rank)
    agent.suspend()
    try:
        rank.kill()
        assert job.wait(timeout=60) != 0
    finally:
        with contextlib.suppress(psutil.NoSuchProcess):
            agent.kill()


@pytest.fixture
def name_server(lastin):
    [port] = free_ports(1)
    server = lastin.spawn("hydra_nameserver", "-port", port)
    wait_until(psutil.Process(server.pid).connections, what="the name server's socket")
    yield f"127.0.0.1:{port}"
    server.kill()


def test_jobs_that_share_a_name_server_are_all_recorded(lastin, edges, name_server):
    for ranks in (2, 3, 3):
        lastin.run("mpi", "--", *MPICH.launcher(), "-nameserver", name_server, "-n", ranks,
                   edges(MPICH), "steps")
    assert [run["saved"] >= 20 for run in lastin.json("runs")] == [True] * 3


def test_a_library_that_is_rebuilt_meanwhile_gives_no_wrong_names(lastin):
    def library(name):
        built = build_plain(lastin.folder / name, "rebuilt.c", f"-DNAME={name}", "-shared", "-fPIC")
        os.replace(built, lastin.folder / "libphysics.so")
        return lastin.folder / "libphysics.so"

    program = build_plain(lastin.folder / "model", "rebuilt.c", library("history"))
    job = lastin.start("mpi", "--", *mpirun(OPENMPI, 1, program))
    wait_for_saved(lastin, 1)
    library("advect")
    (lastin.folder / "go").touch()
    assert job.wait(timeout=60) == 0
    last = json.dumps(saved(lastin)[1])
    assert "libphysics.so+0x" in last and "advect" not in last
