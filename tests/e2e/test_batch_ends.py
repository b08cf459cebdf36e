"""Jobs whose batch system kills all that a host's ranks have started, once those have ended."""

import signal
import time

import pytest

from bench.mpi.jobs import OPENMPI
from conftest import wait_until
from edge_jobs import agent_of, wait_for_saved
from live_run import is_gone
from model_jobs import AS_A_STEP, Cluster, kill_step, model, processes_on  # noqa: F401
from mpi_programs import mpirun, sanitizer_options  # noqa: F401
from standing import Collectors
from test_mpi_harmless import build_plain
from whole_job import suspended

IN_SLURM = ["env", "SLURM_STEP_ID=0"]


@pytest.fixture
def program(lastin):
    return build_plain(lastin.folder / "program", "fatal_signals.c")


@pytest.mark.parametrize("how, named", [
    ("term", "without MPI_Finalize"), ("crash", "rank 1 was the first to end"),
    ("abort", "rank 1 called MPI_Abort with code 5")], ids=["term", "crash", "abort"])
def test_an_early_end_in_a_slurm_step_is_saved_and_named(lastin, program, how, named):
    job = Cluster(lastin, 2).start(*AS_A_STEP, *IN_SLURM, program, how)
    wait_for_saved(lastin, 20)
    (lastin.folder / "go").touch()
    assert job.process.wait(60) != 0
    [run] = lastin.json("runs")
    assert (run["state"], run["saved"]) == ("failed", 40), run
    assert named in lastin.json("why", "world", 40)[0]["reason"]


def test_no_rank_is_said_to_be_first_beside_one_that_was_killed_with_its_agent(lastin, program):
    hosts = Cluster(lastin, 2)
    job = hosts.start(*AS_A_STEP, *IN_SLURM, program, "term")
    wait_for_saved(lastin, 20)
    kill_step(hosts[1], program)
    assert job.process.wait(60) != 0
    reason = lastin.json("why", "world", 20)[0]["reason"]
    assert "rank 0" not in reason or "no word came of rank 1; of the ranks heard from" in reason


def test_an_agent_that_is_killed_as_its_step_ends_forgets_no_word_of_other_hosts(lastin, program):
    """Slurm kills one process after another, so the keeper may start a successor meanwhile."""
    hosts = Cluster(lastin, 2)
    job = hosts.start("--enable-recovery", program, "term")
    wait_for_saved(lastin, 20)
    here, there = [{one.info["name"]: one for one in processes_on(host)} for host in hosts]

    def for_the_launchers_note():
        return [file.read_text() for file in lastin.folder.rglob("ends-*")]

    first = ["rank 1 was the first to end, without MPI_Finalize"]
    there["program"].kill()
    wait_until(lambda: for_the_launchers_note() == first, what="both agents' word")
    with suspended([there["lastin-keeper"], there["lastin-agent"]]):
        here["lastin-agent"].kill()
        wait_until(lambda: is_gone(here["lastin-agent"]))
        agent_of(here["program"])
        time.sleep(0.5)
        assert for_the_launchers_note() == first
    job.terminate()


def check_signals_as_alone(lastin, program):
    (lastin.folder / "go").touch()
    job = mpirun(OPENMPI, 1, *IN_SLURM, program, "actions")
    alone = lastin.spawn(*job)
    expected = alone.communicate(timeout=60)[0]
    assert alone.returncode == 128 + signal.SIGTERM and "child f" in expected
    assert lastin.run("mpi", "--", *job, status=alone.returncode).stdout == expected


def test_a_rank_in_a_slurm_step_sees_and_dies_of_signals_as_it_does_alone(lastin, program):
    check_signals_as_alone(lastin, program)


def test_so_does_a_rank_with_a_sanitizer_of_its_own(lastin):
    check_signals_as_alone(
        lastin, build_plain(lastin.folder / "program", "fatal_signals.c", "-fsanitize=address"))


def test_a_crash_in_a_slurm_step_names_the_file_that_it_leaves(lastin, program):
    (lastin.folder / "go").touch()
    away = Collectors(lastin).flags
    rank = [*IN_SLURM, "sh", "-c", 'exec "$0" crash 2>>errors', program]
    lastin.run("mpi", *away, "--", *mpirun(OPENMPI, 2, *rank), status=None)
    wait_until(lambda: ".undelivered" in (lastin.folder / "errors").read_text(), 30, "its name")


def test_a_nodes_output_closes_once_its_ranks_have_left_a_step_that_goes_on(lastin, model):
    """Slurm's PMIx would cancel the step. A relay that is not ended lasts for ten seconds."""
    reader = ('rank=$OMPI_COMM_WORLD_RANK; { "$0" 2>&1 >/dev/null; touch ended.$rank; } | cat; '
              "touch closed.$rank")
    job = Cluster(lastin, 2).start("--enable-recovery", *IN_SLURM, "sh", "-c", reader,
                                   model("survivors"), ranks=[2, 2])
    for what, limit_s in ("ended", 100), ("closed", 3):
        wait_until(lambda: all((lastin.folder / f"{what}.{rank}").exists() for rank in (0, 1)),
                   limit_s, what)
    job.terminate()


def test_a_healthy_job_with_a_long_callback_on_one_host_reads_ended(lastin, model):
    Cluster(lastin, 2).start(*AS_A_STEP, model("slow_callback"), 12).finish()
    [run] = lastin.json("runs")
    assert (run["state"], run["saved"]) == ("ended", 5)
