"""The probe and its agent neither hang a job that ends alone, nor crash it."""

import contextlib
import json
import os
import re
import subprocess

import psutil
import pytest

from bench.mpi.jobs import MPICH, OPENMPI, PROGRAMS
from conftest import LASTIN, free_ports, wait_until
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


@pytest.mark.parametrize("transport", ["auto", "udp"])
def test_a_handler_that_finalizes_inside_a_call_ends_the_job(lastin, transport):
    program = build_plain(lastin.folder / "program", "finalizes_in_handler.c", "-D_GNU_SOURCE",
                          "-rdynamic")
    record(lastin, OPENMPI, 3, program, timeout=60,
           env={**os.environ, "LASTIN_TRANSPORT": transport})
    assert [one["state"] for one in lastin.json("list", "world", "--to", 19)] == ["saved"] * 20


@pytest.fixture
def interrupts(lastin, monkeypatch):
    for name, value in (("pml", "ob1"), ("btl", "self,tcp"), ("btl_tcp_if_include", "lo")):
        monkeypatch.setenv(f"OMPI_MCA_{name}", value)
    return build_plain(lastin.folder / "program", "interrupts_a_call.c", "-D_GNU_SOURCE",
                       "-rdynamic")


@pytest.mark.parametrize("case", ["late", "jump", "locked"])
def test_a_rank_that_finalizes_after_an_interrupted_call_holds_up_none(lastin, interrupts, case):
    record(lastin, OPENMPI, 2, interrupts, case, timeout=60)
    assert len(saved(lastin)) == 20


def test_an_interrupted_rank_that_finalizes_alone_leaves_the_agent_to_the_others(
        lastin, interrupts, monkeypatch):
    monkeypatch.setenv("OMPI_MCA_async_mpi_finalize", "1")
    done = record(lastin, OPENMPI, 2, interrupts, "parted", timeout=60)
    assert "recording has stopped" not in done.stderr
    assert len(saved(lastin)) == 20


def test_a_stopped_agent_does_not_hold_up_an_interrupted_rank(lastin, interrupts):
    job = lastin.start("mpi", "--", *mpirun(OPENMPI, 2, interrupts, "jump", "go"))
    wait_for_saved(lastin, 10)
    agent = agent_of(ranks_of(job, interrupts.name)[0])
    agent.suspend()
    try:
        (lastin.folder / "go").touch()
        assert job.wait(timeout=60) == 0
    finally:
        with contextlib.suppress(psutil.NoSuchProcess):
            agent.resume()


def test_a_caught_error_calls_off_no_last_meeting(lastin):
    """Only there do they learn that no rank had a generation."""
    program = build_plain(lastin.folder / "program", "catches_an_error.c")
    assert "no generation was recorded" in record(lastin, OPENMPI, 2, program, timeout=60).stderr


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


def physics(lastin, name):
    built = build_plain(lastin.folder / name, "rebuilt.c", f"-DNAME={name}", "-shared", "-fPIC")
    os.replace(built, lastin.folder / "libphysics.so")
    return lastin.folder / "libphysics.so"


def test_a_library_that_is_rebuilt_meanwhile_gives_no_wrong_names(lastin):
    program = build_plain(lastin.folder / "model", "rebuilt.c", physics(lastin, "history"))
    job = lastin.start("mpi", "--", *mpirun(OPENMPI, 1, program))
    wait_for_saved(lastin, 1)
    physics(lastin, "advect")
    (lastin.folder / "go").touch()
    assert job.wait(timeout=60) == 0
    last = json.dumps(saved(lastin)[1])
    assert "libphysics.so+0x" in last and "advect" not in last


@pytest.mark.fault
def test_calls_keep_their_names_after_a_rebuild_and_a_restart(lastin):
    program = build_plain(lastin.folder / "model", "rebuilt.c", physics(lastin, "history"))
    job = lastin.start("mpi", "--", *mpirun(OPENMPI, 1, program, "twice"))
    wait_for_saved(lastin, 2)
    os.replace(build_plain(lastin.folder / "new", "rebuilt.c", physics(lastin, "advect")), program)
    agent_of(ranks_of(job, "model")[0]).kill()
    (lastin.folder / "go").touch()
    assert job.wait(timeout=60) == 0
    assert [re.sub(r":\d+", "", row["call"]) for row in saved(lastin)[1:]] == [
        "main > enter_library > history > MPI_Barrier"] * 2


@pytest.mark.parametrize("thread_local_mb", [3, 10])
def test_thread_local_data_takes_no_stack_from_lastins_thread(lastin, thread_local_mb):
    program = build_plain(lastin.folder / "task", "as_found.c", "-D_GNU_SOURCE", "-fopenmp",
                          f"-DTHREAD_LOCAL_BYTES={thread_local_mb << 20}")
    record(lastin, OPENMPI, 1, "prlimit", f"--stack={2 << 20}", program, "steps")
    assert len(saved(lastin)) == 8


def test_a_large_stack_limit_costs_no_address_space(lastin):
    program = build_plain(lastin.folder / "task", "as_found.c", "-D_GNU_SOURCE")
    rank = ["env", "MALLOC_ARENA_MAX=1", "prlimit", f"--stack={1 << 30}", f"--as={64 << 30}:",
            program, "mapped"]
    alone_kb = int(lastin.spawn(*mpirun(OPENMPI, 1, *rank)).communicate(timeout=60)[0])
    assert int(record(lastin, OPENMPI, 1, *rank).stdout) - alone_kb < 120_000


def test_a_large_stack_limit_leaves_collectors_room_for_their_threads(lastin):
    program = build_plain(lastin.folder / "task", "as_found.c", "-D_GNU_SOURCE")
    job = lastin.spawn("prlimit", f"--stack={1 << 30}", f"--as={4 << 30}", LASTIN, "mpi", "--",
                       *mpirun(OPENMPI, 1, program, "steps"))
    assert job.wait(timeout=60) == 0
    assert len(saved(lastin)) == 8


@pytest.mark.parametrize("limit_kb", [256, 1024])
def test_perf_events_leave_the_user_most_of_the_memory_that_may_be_locked(lastin, limit_kb):
    program = build_plain(lastin.folder / "task", "as_found.c", "-D_GNU_SOURCE")
    done = record(lastin, OPENMPI, 2, "prlimit", f"--memlock={limit_kb << 10}", program, "locked")
    first_kb, second_kb = map(int, done.stdout.split())
    assert first_kb + second_kb <= limit_kb / 4


def test_idle_threads_take_few_descriptors(lastin):
    program = build_plain(lastin.folder / "task", "as_found.c", "-D_GNU_SOURCE", "-fopenmp")
    assert int(record(lastin, OPENMPI, 1, program, "many_threads").stdout) < 32


def test_python_3_8_gets_no_call_that_it_cannot_take(lastin):
    record(lastin, OPENMPI, 1, build_plain(lastin.folder / "task", "old_python.c", "-rdynamic"))
    assert len(saved(lastin)) == 1


@pytest.mark.fault
def test_an_exit_is_not_held_up_and_loses_no_generation(lastin):
    program = build_plain(lastin.folder / "task", "early_exit.c", "-D_GNU_SOURCE", "-rdynamic")
    record(lastin, OPENMPI, 2, program, "unheld", status=3)
    assert [one["state"] for one in lastin.json("list", "world", "--to", 19)] == ["saved"] * 20
    assert "rank 1 exited without MPI_Finalize" in lastin.json("why", "world", 20)[0]["reason"]


@pytest.mark.fault
def test_an_exit_in_a_slurm_step_waits_with_nothing_left_to_do(lastin):
    program = build_plain(lastin.folder / "task", "early_exit.c", "-D_GNU_SOURCE", "-rdynamic")
    record(lastin, OPENMPI, 2, "env", "SLURM_STEP_ID=0", program, "in_step", status=4)


def test_a_programs_own_function_named_on_exit_is_not_called(lastin):
    source = "void _exit(int); void on_exit(void) { _exit(9); } int main(void) { return 4; }"
    subprocess.run(["gcc", "-xc", "-", "-o", lastin.folder / "own"], input=source, text=True,
                   check=True)
    lastin.run("mpi", "--", "./own", status=4)


def test_an_exit_in_a_slurm_step_runs_the_handlers_of_libraries(lastin):
    tool = build_plain(lastin.folder / "tool.so", "exit_handler_library.c", "-shared", "-fPIC")
    program = build_plain(lastin.folder / "task", "early_exit.c", "-D_GNU_SOURCE",
                          "-Wl,--no-as-needed", tool)
    (lastin.folder / "go").touch()
    record(lastin, OPENMPI, 1, "env", "SLURM_STEP_ID=0", program, "on_cue", status=3)
    assert (lastin.folder / "status").read_text() == "3\n"


@pytest.mark.fault
def test_finalize_does_not_wait_for_a_rank_that_was_allowed_to_leave(lastin, monkeypatch):
    monkeypatch.setenv("OMPI_MCA_orte_allowed_exit_without_sync", "1")
    program = build_plain(lastin.folder / "task", "early_exit.c", "-D_GNU_SOURCE", "-rdynamic")
    record(lastin, OPENMPI, 3, program, "allowed", timeout=60)
    assert [one["state"] for one in lastin.json("list", "world", "--to", 19)] == ["saved"] * 20
