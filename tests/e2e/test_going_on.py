"""MPI jobs whose recording goes on, or that still end, after many or early faults of helpers."""

import os
import time

import psutil

from bench.mpi.jobs import OPENMPI
from conftest import BUILD, wait_until
from edge_jobs import (  # noqa: F401
    agent_of, edges, kill_helpers, rank_process, ranks_of, wait_for_saved)
from live_run import is_gone, kill_all
from model_jobs import Cluster, model, processes_on, ring, steps  # noqa: F401
from mpi_programs import build, each_library, mpirun, sanitizer_options, saved  # noqa: F401
from standing import Collectors
from test_mpi_harmless import build_plain, physics
from whole_job import suspended


def test_a_job_is_recorded_though_a_keeper_was_killed_in_mpi_init(lastin, model):
    hosts = Cluster(lastin, 2)
    job = hosts.start(model("held_start"))
    kill_all(wait_until(lambda: [one for one in processes_on(hosts[0])
                                 if one.info["name"] == "lastin-keeper"], 60, "a keeper"))
    (lastin.folder / "go").touch()
    job.finish()
    assert len(saved(lastin)) == 20


def test_an_agent_that_is_killed_again_and_again_costs_nothing(lastin, edges):
    job = lastin.start("mpi", "--", *mpirun(OPENMPI, 2, edges(), "hang"),
                       env={**os.environ, "LASTIN_TRANSPORT": "udp"})
    wait_for_saved(lastin, 20)
    for _ in range(11):
        agent = agent_of(rank_process(job, 1))
        agent.kill()
        wait_until(lambda: is_gone(agent))
    (lastin.folder / "go").touch()
    assert job.wait(timeout=60) == 0
    assert len(saved(lastin)) == 40


def assert_ended_whole(lastin, generations, *store):
    [run] = lastin.json("runs", *store)
    assert (run["state"], run["saved"], run["dropped"]) == ("ended", generations, 0), run


@each_library
def test_ranks_bring_back_helpers_that_are_killed_at_once(lastin, edges, library):
    """The last time, they go straight on to MPI_Finalize."""
    job = lastin.start("mpi", "--", *mpirun(library, 3, edges(library), "hang"))
    wait_for_saved(lastin, 20)
    rank = ranks_of(job)[0]
    for _ in range(2):
        kill_helpers(rank)
    (lastin.folder / "go").touch()
    assert job.wait(timeout=60) == 0
    assert_ended_whole(lastin, 40)
    assert "recording has stopped" not in job.stderr.read()


@each_library
def test_a_restart_uses_neither_the_programs_variables_nor_its_files(lastin, edges, library):
    job = lastin.start("mpi", "--", *mpirun(library, 2, edges(library), "unreadable_variables"))
    wait_for_saved(lastin, 20)
    data = lastin.folder / "data"
    wait_until(lambda: data.exists() and data.read_text() == "..")
    rank = ranks_of(job)[0]
    kill_helpers(rank)
    agent_of(rank)
    (lastin.folder / "go").touch()
    assert job.wait(timeout=60) == 0
    assert_ended_whole(lastin, 40)
    assert data.read_text() == ".."


def test_a_new_keeper_names_the_calls_of_a_program_that_was_rebuilt(lastin):
    program = build_plain(lastin.folder / "model", "rebuilt.c", physics(lastin, "history"))
    job = lastin.start("mpi", "--", *mpirun(OPENMPI, 1, program))
    wait_for_saved(lastin, 1)
    os.replace(build_plain(lastin.folder / "new", "rebuilt.c", lastin.folder / "libphysics.so"),
               program)
    rank = ranks_of(job, "model")[0]
    kill_helpers(rank)
    agent_of(rank)
    (lastin.folder / "go").touch()
    assert job.wait(timeout=60) == 0
    assert saved(lastin)[1]["call"].startswith("main:")


def test_two_builds_that_began_from_one_path_keep_their_own_names(lastin):
    for file, name in ("model", "old_sum"), ("new", "new_sum"):
        build_plain(lastin.folder / file, "named_sum.c", f"-DNAME={name}")
    replace = "until [ -e started ]; do sleep 0.05; done; mv new model"
    lastin.run("mpi", "--", *mpirun(OPENMPI, 2, "sh", "-c", (
        f"if [ $OMPI_COMM_WORLD_RANK = 1 ]; then {replace}; fi; exec ./model")))
    ops = str([row["op"] for row in lastin.json("profile", "world")])
    assert "old_sum" in ops and "new_sum" in ops


def test_a_new_keeper_waits_for_a_stopped_rank_and_leaves_no_false_note(lastin, edges):
    store = Collectors(lastin).start().ready().flags
    job = lastin.spawn(*mpirun(
        OPENMPI, 2, "env", f"LD_PRELOAD={BUILD}/lib/liblastin-mpi.so",
        f"LASTIN_COLLECTORS={store[1]}", f"LASTIN_KEY_FILE={store[3]}", edges(), "hang"))
    wait_until(lambda: any(run["saved"] for run in lastin.json("runs", *store)), what="a record")
    lowest = rank_process(job, 0)
    with suspended([lowest]):
        kill_helpers(lowest, spared=["lastin-note"])
        time.sleep(4.5)  # Longer than it waits in a job that is ending.
    agent_of(lowest)
    (lastin.folder / "go").touch()
    assert job.wait(timeout=60) == 0
    assert_ended_whole(lastin, 40, *store)


def test_a_host_whose_helpers_are_all_killed_loses_no_step(lastin, model):
    hosts = Cluster(lastin, 2)
    job = hosts.start(model("gated_steps", "-DLIBRARY_SPINS"), "sum")
    wait_for_saved(lastin, 60)
    kill_helpers(next(one for one in processes_on(hosts[0])
                      if one.info["name"].startswith("gated_steps")))
    (lastin.folder / "go").touch()
    job.finish()
    [last] = [int(line.split()[1]) for line in job.lines() if line.startswith("last ")]
    assert len(saved(lastin)) == last
    assert list(steps(lastin)) == list(range(1, last + 1))
    assert lastin.json("runs")[0]["state"] == "ended"


def test_a_stopped_keeper_is_continued_before_communicators_are_overwritten(lastin, edges):
    solves, calls = 500, 1_800
    job = lastin.start("mpi", "--", *mpirun(OPENMPI, 1, edges(), "solves_on_cue", solves, calls))
    wait_for_saved(lastin, 20)
    agent = agent_of(rank_process(job, 0))
    keeper = agent.parent()
    for process in keeper, agent:
        process.suspend()
        wait_until(lambda: process.status() == psutil.STATUS_STOPPED)
    (lastin.folder / "go").touch()
    wait_until(lambda: sum(row["saved"] + row["dropped"] for row in lastin.json("barriers"))
               > solves * calls, 120, "all generations")
    (lastin.folder / "go").unlink()
    assert job.wait(timeout=60) == 0
    assert {row["barrier"]: (row["state"], row["saved"] + row["dropped"])
            for row in lastin.json("barriers")} == {
        "world": ("ended", 20), "world.dup0": ("ended", solves * calls)}


def test_a_keepers_pause_ends_before_communicators_are_overwritten(lastin, model):
    job = ring(lastin, 1, model("paced_churn"))
    wait_for_saved(lastin, 20)
    [rank] = ranks_of(job.process, model("paced_churn").name)
    for _ in range(11):
        agent = agent_of(rank)
        agent.kill()
        wait_until(lambda: is_gone(agent))
    (lastin.folder / "begin").touch()
    wait_until(lambda: sum(row["saved"] + row["dropped"] for row in lastin.json("barriers"))
               > 2_400_000, 120, "all generations")
    (lastin.folder / "go").touch()
    job.finish()
    assert lastin.json("runs")[0]["state"] == "ended"
    assert len(saved(lastin)) == 40


def test_finalize_does_not_wait_for_a_rank_that_left_after_all_helpers_died(lastin, monkeypatch):
    monkeypatch.setenv("OMPI_MCA_orte_allowed_exit_without_sync", "1")
    program = build_plain(lastin.folder / "task", "early_exit.c", "-D_GNU_SOURCE", "-rdynamic")
    job = lastin.start("mpi", "--node-timeout", 1, "--",
                       *mpirun(OPENMPI, 2, program, "allowed", "go"))
    wait_for_saved(lastin, 20)
    keeper = agent_of(ranks_of(job, "task")[0]).parent()
    helpers = [keeper, *keeper.children()]
    with suspended(helpers):
        kill_all(helpers)
    (lastin.folder / "go").touch()
    assert job.wait(timeout=60) == 0
