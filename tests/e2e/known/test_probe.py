"""Open bugs of the MPI probe."""

import contextlib
import os
import signal
import subprocess

import pytest

from bench.mpi.jobs import OPENMPI
from conftest import wait_until
from edge_jobs import agent_of, edges, ranks_of, wait_for_saved  # noqa: F401
from known_issues import CONTROL, known_issue, promised
from live_run import is_gone
from model_jobs import hang, model, own_cache, ring, runtime_model  # noqa: F401
from mpi_programs import build, mpirun, record  # noqa: F401
from perf_sites import site  # noqa: F401
from test_mpi_harmless import build_plain
from test_prefix import PRELOAD, remote_shell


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


def count_under_a_sanitizer(lastin, site, source):  # noqa: F811
    """Its runtime has looked up the C library's functions before the probe is there."""
    program = build_plain(lastin.folder / "program", source, "-D_GNU_SOURCE",
                          *["-fsanitize=address"] * (not CONTROL))
    return int(record(lastin, OPENMPI, 1, *site.prefix, program,
                      env={**os.environ, "ASAN_OPTIONS": "detect_leaks=0"}).stdout)


@pytest.mark.parametrize("site", ["none"], indirect=True)
@known_issue("raw-calls-meet-the-signal")
def test_a_sanitized_call_in_which_a_rank_is_stopped_is_not_cut_short(lastin, site):  # noqa: F811
    cut = count_under_a_sanitizer(lastin, site, "often_stopped.c")
    with promised():
        assert cut == 0


@pytest.mark.parametrize("site", ["none"], indirect=True)
@known_issue("raw-calls-meet-the-signal")
def test_a_sanitized_op_that_blocks_signals_finds_none_pending(lastin, site):  # noqa: F811
    found = count_under_a_sanitizer(lastin, site, "masked_sections.c")
    with promised():
        assert found == 0


def status_beside_late_ops(lastin, site, model, case):  # noqa: F811
    program = model("beside_late_ops", "-D_GNU_SOURCE", "-fopenmp", "-Wl,-z,now")
    return record(lastin, OPENMPI, 1, *site.prefix, program, case, status=None).returncode


@pytest.mark.parametrize("site", ["none"], indirect=True)
@known_issue("outside-sigurg-cuts-a-sleep")
def test_a_sigurg_from_outside_ends_no_sleep(lastin, site, model):  # noqa: F811
    status = status_beside_late_ops(lastin, site, model, "sleeper")
    assert status in (0, 3)
    with promised():
        assert status == 0


@pytest.mark.parametrize("site", ["none"], indirect=True)
@known_issue("sample-overflows-a-full-stack")
def test_a_thread_at_the_end_of_its_own_stack_lives(lastin, site, model):  # noqa: F811
    status = status_beside_late_ops(lastin, site, model, "coroutine")
    assert status in (0, 128 + signal.SIGSEGV)
    with promised():
        assert status == 0


@known_issue("stall-splits-a-failed-roll-call")
def test_a_job_runs_though_a_folder_fails_and_a_rank_stalls_at_once(lastin, model):  # noqa: F811
    job = lastin.start("mpi", "--", *mpirun(OPENMPI, 2, model("split_roll_call")))
    wait_until((lastin.folder / "left").exists, 60, "rank 1's return from MPI_Init")
    status = status_within(job, 30 if CONTROL else 3)
    with promised():
        assert status == 0


@known_issue("other-hosts-get-a-local-preload")
def test_other_hosts_ranks_get_no_preload_that_they_would_not_alone(lastin):
    site = {**os.environ, "LD_PRELOAD": "" if CONTROL else "libm.so.6"}
    command = [*remote_shell(lastin), "sh", "-c", "echo $LD_PRELOAD"]
    assert lastin.spawn(*command, env=site).communicate(timeout=60)[0] == "\n"
    found = lastin.run("mpi", "--", *command, env=site).stdout
    with promised():
        assert found == f"{PRELOAD}\n"


@known_issue("first-busy-polls-read-as-a-deadlock")
def test_a_first_step_that_works_between_close_polls_is_no_deadlock(lastin, model):  # noqa: F811
    job = ring(lastin, 2, model("works_between_polls"))
    job.says("working")
    with contextlib.suppress(AssertionError):
        wait_until(lambda: hang(lastin), 5)
    told = hang(lastin)
    (lastin.folder / "go").touch()
    job.finish()
    with promised():
        assert not told or told["cycle"] == ""


@known_issue("poller-misses-a-node-that-left")
def test_a_node_that_leaves_early_fails_a_run_whose_others_poll(lastin):
    job = lastin.start("run", "-n", 2, "--grace", 1, "--", runtime_model("polls_for_a_leaver"),
                       *["wait"] * CONTROL)
    status = status_within(job, 8)
    with promised():
        assert status == 7


@known_issue("finalize-in-a-plugins-destructor")
def test_steps_in_a_plugins_destructor_are_recorded(lastin):
    build_plain(lastin.folder / "plugin.so", "finalizes_in_plugin.c", "-DPLUGIN", "-shared",
                "-fPIC")
    program = build_plain(lastin.folder / "program", "finalizes_in_plugin.c")
    record(lastin, OPENMPI, 2, program, *["early"] * CONTROL, timeout=60)
    [run] = lastin.json("runs")
    with promised():
        assert (run["state"], run["saved"]) == ("ended", 25)
