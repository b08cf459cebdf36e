"""Open bugs of the MPI probe."""

import contextlib
import os
import signal
import subprocess

import pytest

from bench.mpi.jobs import OPENMPI, PROGRAMS
from conftest import wait_until
from edge_jobs import agent_of, edges, ranks_of, wait_for_saved  # noqa: F401
from known_issues import CONTROL, known_issue, promised
from live_run import is_gone
from mpi_programs import build, mpirun, record  # noqa: F401
from perf_sites import site  # noqa: F401
from test_mpi_harmless import build_plain


def status_within(job, limit_s):
    """None if it had to be ended."""
    with contextlib.suppress(subprocess.TimeoutExpired):
        job.wait(timeout=limit_s)
    status = job.poll()
    job.terminate()
    job.wait(timeout=60)
    return status


@known_issue("no-roll-call-hangs")
def test_without_a_roll_call_a_rank_without_the_preload_does_not_hang_the_job(lastin, edges):
    as_by_srun = ["env", "-u", "OMPI_COMM_WORLD_LOCAL_SIZE"]
    job = lastin.start("mpi", "--", *mpirun(
        OPENMPI, 1, *as_by_srun, "LASTIN_JOB_DIR=/proc", "LASTIN_ROLL_CALL=off", edges(), "steps",
        ":", "-n", 1, *as_by_srun, "-u", "LD_PRELOAD", edges(), "steps"))
    status = status_within(job, 12)
    with promised():
        assert status == 0


@known_issue("address-limit-kills-job")
def test_a_program_can_map_all_that_a_large_hard_limit_allows(lastin):
    program = build_plain(lastin.folder / "program", "address_space.c")
    rank = ["env", "MALLOC_ARENA_MAX=1", program, "much"]
    alone_kb = int(lastin.spawn(*mpirun(OPENMPI, 1, *rank)).communicate(timeout=60)[0])
    job = mpirun(OPENMPI, 1, "sh", "-c", f'ulimit -v {alone_kb + 30_000}; exec "$@"', "sh", *rank)
    assert lastin.spawn(*job).wait(timeout=60) == 0
    status = lastin.run("mpi", "--", *job, status=None).returncode
    with promised():
        assert status == 0


@known_issue("exit-with-the-agents-loses-records")
def test_agents_that_are_killed_as_the_last_rank_exits_lose_no_generation(lastin):
    """As a batch system may do. Until then they are stopped, and so lose that race."""
    program = build_plain(lastin.folder / "program", "early_exit.c", "-D_GNU_SOURCE")
    job = lastin.start("mpi", "--", *mpirun(OPENMPI, 1, program, "on_cue"))
    wait_for_saved(lastin, 20)
    [rank] = ranks_of(job, "program")
    agents = os.getpgid(agent_of(rank).pid)
    if not CONTROL:
        os.killpg(agents, signal.SIGSTOP)
    (lastin.folder / "go").touch()
    wait_until(lambda: is_gone(rank), what="the rank's exit")
    if not CONTROL:
        os.killpg(agents, signal.SIGKILL)
    assert job.wait(timeout=60) == 3
    with promised():
        assert lastin.json("list", "world", "--to", 20)[20]["state"] == "saved"


@known_issue("exit-with-the-agents-loses-records")
def test_an_exit_in_a_slurm_step_is_not_held_up(lastin):
    program = build_plain(lastin.folder / "program", "early_exit.c", "-D_GNU_SOURCE", "-rdynamic")
    step = [] if CONTROL else ["env", "SLURM_STEP_ID=0"]
    status = record(lastin, OPENMPI, 2, *step, program, "unheld", status=None).returncode
    assert status in (3, 9)
    with promised():
        assert status == 3


def count_with_raw_calls(lastin, site, source):  # noqa: F811
    raw = [] if CONTROL else [PROGRAMS / "raw_calls.c"]
    program = build_plain(lastin.folder / "program", source, "-D_GNU_SOURCE", *raw)
    return int(record(lastin, OPENMPI, 1, *site.prefix, program).stdout)


@pytest.mark.parametrize("site", ["none"], indirect=True)
@known_issue("raw-calls-meet-the-signal")
def test_a_raw_call_in_which_a_rank_is_stopped_is_not_cut_short(lastin, site):  # noqa: F811
    cut = count_with_raw_calls(lastin, site, "often_stopped.c")
    with promised():
        assert cut == 0


@pytest.mark.parametrize("site", ["none"], indirect=True)
@known_issue("raw-calls-meet-the-signal")
def test_a_late_op_that_blocks_signals_by_a_raw_call_finds_none_pending(lastin, site):  # noqa: F811
    found = count_with_raw_calls(lastin, site, "masked_sections.c")
    with promised():
        assert found == 0
