"""What lastin does in MPI_Init and MPI_Finalize changes nothing for the job."""

import contextlib
import ctypes
import fcntl
import os
import re
import subprocess
import time
from pathlib import Path

import psutil
import pytest

from bench.mpi.jobs import MPICH, OPENMPI
from conftest import LASTIN, wait_until
from edge_jobs import agent_of, rank_process, wait_for_saved
from mpi_programs import SANITIZER, build, mpirun, record, sanitizer_options, saved  # noqa: F401
from test_mpi_harmless import build_plain


def test_a_program_hears_of_no_child_that_it_did_not_start(lastin, build):
    assert record(lastin, OPENMPI, 1, build(OPENMPI, "start_and_end.c")).stdout == "0"


def test_the_exit_of_a_child_that_ran_no_handler_of_fork_ends_no_recording(lastin):
    record(lastin, OPENMPI, 1, build_plain(lastin.folder / "program", "bare_child.c"))
    assert len(saved(lastin)) == 2 and lastin.json("runs")[0]["state"] == "ended"


def test_a_short_job_has_three_copies_though_a_collector_is_slow_to_start(lastin, build):
    command = mpirun(OPENMPI, 1, build(OPENMPI, "start_and_end.c"))
    third = lastin.folder / "lastin-data" / "collector-2"
    third.mkdir(parents=True)
    lock = os.open(third, os.O_RDONLY)
    fcntl.flock(lock, fcntl.LOCK_EX)
    job = lastin.spawn(LASTIN, "mpi", "--", *command)
    time.sleep(1.3)
    os.close(lock)
    _, err = job.communicate(timeout=60)
    assert job.returncode == 0, err
    assert [run["copies"] for run in lastin.json("runs")] == [3]


def test_mpich_over_tcp_ends_though_a_rank_is_late_to_part(lastin, build):
    over_tcp = {"UCX_TLS": "tcp,self", "UCX_NET_DEVICES": "lo", "MPIR_CVAR_NOLOCAL": "1"}
    done = record(lastin, MPICH, 8, build(MPICH, "late_parting.c", "-rdynamic"), timeout=60,
                  env={**os.environ, **over_tcp})
    assert done.stdout == "late\n" and len(saved(lastin)) == 1


def test_nothing_of_lastins_holds_an_mpich_ranks_standard_error(lastin, build):
    """Hydra would then give the status of the ranks that it kills, as it seldom does alone."""
    job = lastin.start("mpi", "--", *mpirun(MPICH, 1, build(MPICH, "start_and_end.c"), "stay"),
                       stdin=subprocess.PIPE)
    rank = int(job.stdout.readline())
    errors, holders = os.readlink(f"/proc/{rank}/fd/2"), []
    for process in psutil.pids():
        with contextlib.suppress(OSError):
            holders += [process] * (os.readlink(f"/proc/{process}/fd/2") == errors)
    job.communicate("\n", timeout=60)
    assert holders == [rank] and job.returncode == 0 and len(saved(lastin)) == 1


@pytest.mark.fault
def test_a_job_that_is_suspended_in_finalize_keeps_its_agent(lastin, build):
    job = lastin.start("mpi", "--", *mpirun(MPICH, 1, build(MPICH, "start_and_end.c"), "stay"),
                       stdin=subprocess.PIPE)
    rank = psutil.Process(int(job.stdout.readline()))
    agent = agent_of(rank)
    agent.suspend()
    try:
        print(file=job.stdin, flush=True)
        wait_until(lambda: "poll" in Path(f"/proc/{rank.pid}/wchan").read_text(), what="its wait")
        rank.suspend()
        time.sleep(10.5)  # Longer than it waits for an agent.
        rank.resume()
        time.sleep(0.2)
    finally:
        agent.resume()
    assert "hung" not in job.communicate(timeout=60)[1] and len(saved(lastin)) == 1


@pytest.mark.parametrize("library", [OPENMPI, MPICH], ids=lambda one: one.name)
def test_collectives_in_a_callback_of_the_world_are_recorded(lastin, build, library):
    record(lastin, library, 3, build(library, "callbacks.c"), "world", timeout=60)
    assert len(saved(lastin)) == 5


@pytest.mark.fault
def test_a_stopped_agent_is_killed_though_the_world_has_an_attribute(lastin, build):
    job = lastin.start("mpi", "--", *mpirun(OPENMPI, 1, build(OPENMPI, "start_and_end.c"), "stay"),
                       stdin=subprocess.PIPE)
    agent = agent_of(psutil.Process(int(job.stdout.readline())))
    agent.suspend()
    try:
        assert "hung, and is killed" in job.communicate("\n", timeout=60)[1]
    finally:
        with contextlib.suppress(psutil.NoSuchProcess):
            agent.kill()


@pytest.mark.parametrize("names", ["stderr", "keeper", "keeper agent"])
@pytest.mark.fault
def test_the_job_ends_though_helpers_are_stopped_for_good(lastin, build, names):
    job = lastin.start("mpi", "--", *mpirun(OPENMPI, 1, build(OPENMPI, "start_and_end.c"), "stay"),
                       stdin=subprocess.PIPE)
    rank = psutil.Process(int(job.stdout.readline()))
    launcher, keeper = rank.parent(), agent_of(rank).parent()
    helpers = {one.name(): one for one in [*keeper.children(), keeper]}
    stopped = [helpers[f"lastin-{name}"] for name in names.split()]
    try:
        for one in stopped:
            one.suspend()
        print(file=job.stdin, flush=True)
        launcher.wait(timeout=8)
        assert job.wait(timeout=60) == 0
    finally:
        for one in stopped:
            with contextlib.suppress(psutil.NoSuchProcess):
                one.kill()
    assert len(saved(lastin)) == 1


@pytest.mark.fault
def test_a_keeper_and_an_agent_that_cannot_be_continued_are_killed(lastin, build):
    job = lastin.start("mpi", "--", *mpirun(OPENMPI, 2, build(OPENMPI, "edges.c"), "hang"))
    wait_for_saved(lastin, 20)
    agent = agent_of(rank_process(job, 1))
    both = [agent.parent(), agent]
    attach = 16  # As a debugger does.
    try:
        for process in both:
            assert ctypes.CDLL(None).ptrace(attach, process.pid, None, None) == 0
            os.waitpid(process.pid, 0)
        (lastin.folder / "go").touch()
        assert job.wait(timeout=20) == 0
        assert psutil.wait_procs(both, timeout=10)[1] == []
    finally:
        for process in both:
            with contextlib.suppress(psutil.NoSuchProcess):
                process.kill()
    assert job.stderr.read().count("stopped: the agent on rank 0's host hung") == 1
    assert lastin.json("runs")[0]["state"] == "incomplete"


def test_all_helpers_have_started_when_mpi_init_returns(lastin, build):
    """Later ones take the first steps' cores, and whoever suspends the job may miss them."""
    slow = lastin.folder / "slow"
    slow.write_text(f'#!/bin/sh\nsleep 0.2; echo >>{slow}.starts; exec {LASTIN} "$@"\n')
    slow.chmod(0o755)
    job = lastin.start("mpi", "--", *mpirun(
        OPENMPI, 1, "env", "LASTIN_COLLECTORS_ON=elsewhere", f"LASTIN_PROGRAM={slow}",
        build(OPENMPI, "start_and_end.c"), "stay"), stdin=subprocess.PIPE)
    job.stdout.readline()
    assert slow.with_suffix(".starts").read_text() == 3 * "\n"
    job.communicate("\n", timeout=60)
    assert len(saved(lastin)) == 1


def test_a_session_that_ends_before_mpi_init_is_no_reason_to_complain(lastin, build):
    done = record(lastin, MPICH, 2, build(MPICH, "open_files.c"))
    assert "not recording" not in done.stderr and len(saved(lastin)) == 1


def test_rank_0_does_not_connect_to_every_rank(lastin, build):
    job = mpirun(OPENMPI, 24, "--mca", "pml", "ob1", "--mca", "btl", "self,tcp", "--mca",
                 "btl_tcp_if_include", "lo", "--mca", "mpi_yield_when_idle", 1,
                 build(OPENMPI, "open_files.c"))
    alone = int(lastin.spawn(*job).communicate(timeout=120)[0])
    children, for_the_agent = 9, 1
    assert int(lastin.run("mpi", "--", *job).stdout) <= alone + children + for_the_agent
    assert len(saved(lastin)) == 1


def test_a_callback_of_the_world_is_recorded_under_mpichs_relatives(lastin, build):
    """Under another name, MPICH is treated as Intel MPI is."""
    program = build(MPICH, "callbacks.c")
    name, path = re.search(r"(libmpich\S*) => (\S+)",
                           subprocess.check_output(["ldd", program], text=True)).groups()
    renamed = lastin.folder / name
    renamed.write_bytes(Path(path).read_bytes().replace(b"MPICH Version:", b"Other Version:"))
    record(lastin, MPICH, 2, "env", f"LD_LIBRARY_PATH={lastin.folder}", program, "world")
    renamed.unlink()
    assert len(saved(lastin)) == 5


@pytest.mark.parametrize("limit, generations", [("soft", [1]), ("hard", [])])
def test_a_program_can_still_map_all_that_its_limit_allows(lastin, limit, generations):
    program = build_plain(lastin.folder / "program", "address_space.c")
    job = ["env", "MALLOC_ARENA_MAX=1", program]
    alone_kb = int(lastin.spawn(*mpirun(OPENMPI, 1, *job)).communicate(timeout=60)[0])
    script = f'ulimit -{"S" * (limit == "soft")}v {alone_kb + 30_000}; exec "$@"'
    done = record(lastin, OPENMPI, 1, "sh", "-c", script, "sh", *job)
    assert ("ulimit -v" in done.stderr) == (limit == "hard")
    assert [run["saved"] for run in lastin.json("runs")] == generations


def test_a_host_is_recorded_whose_timelines_exceed_a_ranks_hard_limit(lastin):
    program = build_plain(lastin.folder / "program", "open_files.c")
    record(lastin, OPENMPI, 16, "--mca", "mpi_yield_when_idle", 1, "sh", "-c",
           'ulimit -v 1200000; exec "$0"', program)
    assert len(saved(lastin)) == 1


def test_a_sanitized_program_on_a_small_stack_gets_no_warning(lastin):
    program = build_plain(lastin.folder / "program", "open_files.c", "-fsanitize=address")
    done = record(lastin, OPENMPI, 1, "sh", "-c", 'ulimit -Ss 256; exec "$0"', program)
    assert "ASan" not in done.stderr and len(saved(lastin)) == 1


def test_the_agent_and_collectors_outgrow_a_ranks_stack_limit(lastin):
    program = build_plain(lastin.folder / "program", "open_files.c")
    # A sanitizer needs more to start.
    script = f'ulimit -s {512 if SANITIZER else 48}; LASTIN_COLLECTORS_ON=elsewhere exec "$0"'
    record(lastin, OPENMPI, 1, "sh", "-c", script, program)
    assert len(saved(lastin)) == 1


@pytest.mark.fault
def test_no_rank_is_blamed_when_lastin_is_killed(lastin, build):
    job = lastin.start("mpi", "--", *mpirun(OPENMPI, 1, "env", "LASTIN_COLLECTORS_ON=elsewhere",
                                            build(OPENMPI, "edges.c"), "endless"))
    wait_for_saved(lastin, 1)
    job.kill()
    note = wait_until(lambda: lastin.json("runs", status=None)[0]["note"], 60, "the run's end")
    assert "launcher was killed" in note and "rank" not in note


def test_open_mpis_mpirun_calls_the_roll_whatever_the_setting(lastin, build):
    rank = [build(OPENMPI, "edges.c"), "steps"]
    done = record(lastin, OPENMPI, 1, "env", "LASTIN_ROLL_CALL=off", *rank, ":", "-n", 1,
                  "env", "-u", "LD_PRELOAD", *rank, timeout=60)
    assert "rank 1 has not loaded lastin" in done.stderr


def test_ranks_that_share_the_store_call_the_roll_whatever_the_setting(lastin, build):
    as_by_srun = ["env", "-u", "OMPI_COMM_WORLD_LOCAL_SIZE"]
    rank = [build(OPENMPI, "edges.c"), "steps"]
    done = record(lastin, OPENMPI, 1, *as_by_srun, "LASTIN_ROLL_CALL=off", *rank, ":", "-n", 1,
                  *as_by_srun, "-u", "LD_PRELOAD", *rank, timeout=60)
    assert "rank 1 has not loaded lastin" in done.stderr
