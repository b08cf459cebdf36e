"""Communicators, failures and set-ups of profiled MPI programs."""

import contextlib
import os
import select
import shutil
import signal
import time
from pathlib import Path

import psutil
import pytest

from bench.mpi.jobs import MPICH, OPENMPI
from conftest import BUILD, LASTIN, free_ports, wait_until
from edge_jobs import (  # noqa: F401
    agent_of, edges, open_mpi_prefix, rank_process, ranks_of, standby_of, wait_for_saved)
from mpi_programs import (  # noqa: F401
    SANITIZER, build, counts, each_library, mpirun, record, sanitizer_options, saved)
from standing import Collectors


@each_library
def test_each_variant_is_one_generation(lastin, edges, library):
    record(lastin, library, 2, edges(library), "variants")
    assert counts(lastin) == {"world": 18}


@each_library
def test_communicators_have_stable_names(lastin, edges, library):
    record(lastin, library, 4, edges(library), "communicators")
    found = counts(lastin)
    group = next(name for name in found if name.startswith("group0.rank1."))
    assert found == {
        "world.dup0": 3, "world.split2.rank1": 3, "ocean": 4,
        "<b>atmos/phère": 4, "column.rank0": 5, "column.rank1": 5, "coupler": 6,
        next(name for name in found if name.endswith(".merge0")): 7, "world.dup5": 8, group: 9,
        "world.cart6": 10, "world": 11}
    assert all(set(one["last"]) <= {2, 3} for one in saved(lastin, "<b>atmos/phère"))
    record(lastin, library, 4, edges(library), "communicators")
    assert counts(lastin) == found


def test_many_communicators(lastin, edges):
    record(lastin, OPENMPI, 2, edges(), "many_communicators")
    assert counts(lastin) == {"world": 0, "world.dup0": 600, **{
        f"world.dup{300 + i}": 1 for i in range(300)}}


@each_library
def test_coupled_executables(lastin, edges, library):
    other = shutil.copy(edges(library), lastin.folder / "other model")
    record(lastin, library, 1, edges(library), "steps", ":", "-n", 2, other, "steps")
    assert counts(lastin) == {"world": 20}
    assert lastin.json("runs")[0]["nodes"] == 3


@each_library
def test_one_rank_without_a_launcher(lastin, edges, library):
    lastin.run("mpi", "--", edges(library), "steps")
    assert [one["last"] for one in saved(lastin)] == [[0]] * 20


@each_library
def test_errors_reach_the_program(lastin, edges, library):
    record(lastin, library, 2, edges(library), "errors")
    assert counts(lastin) == {"world": 20}


@each_library
@pytest.mark.fault
def test_abort_keeps_its_code_and_the_records(lastin, edges, library):
    record(lastin, library, 3, edges(library), "abort", status=7)
    states = [one["state"] for one in lastin.json("list", "world", "--to", 19)]
    assert states == ["saved"] * 20
    assert "MPI_Abort" in lastin.json("why", "world", 20)[0]["reason"]


@pytest.mark.fault
def test_a_crash_keeps_the_records(lastin, edges):
    assert record(lastin, OPENMPI, 3, edges(), "crash", status=None).returncode != 0
    assert [one["state"] for one in lastin.json("list", "world", "--to", 20)] == [
        *["saved"] * 20, "pending"]


@pytest.mark.fault
def test_a_killed_rank_is_named_alone(lastin, edges):
    """The launcher then ends the others."""
    job = lastin.start("mpi", "--", *mpirun(OPENMPI, 4, edges(), "hang"))
    wait_for_saved(lastin, 20)
    rank_process(job, 2).kill()
    assert job.wait(timeout=60) != 0
    assert "rank 2 was the first to end" in lastin.json("why", "world", 20)[0]["reason"]


def test_status_names_who_a_collective_waits_for(lastin, edges):
    job = lastin.start("mpi", "--fan-in", 2, "--", *mpirun(OPENMPI, 7, edges(), "hang"))
    wait_for_saved(lastin, 20)
    wait_until(lambda: "1-2" in lastin.run("status").stdout, what="status naming ranks 1 and 2")
    (lastin.folder / "go").touch()
    assert job.wait(timeout=60) == 0
    assert set(saved(lastin)[20]["last"]) <= {1, 2}


@pytest.mark.parametrize("fault", [signal.SIGSTOP, signal.SIGKILL], ids=["stopped", "killed"])
@pytest.mark.fault
def test_an_agent_that_is_away_past_the_timeout_costs_nothing(lastin, edges, fault, monkeypatch):
    monkeypatch.setenv("LASTIN_TRANSPORT", "udp")
    job = lastin.start("mpi", "--node-timeout", 1, "--", *mpirun(OPENMPI, 4, edges(), "hang"))
    wait_for_saved(lastin, 20)
    agent = agent_of(rank_process(job, 1))
    agent.send_signal(fault)
    said = job.stderr.readline()
    assert "the agent on rank 1's host" in said, said
    if fault == signal.SIGSTOP:
        agent.resume()
    (lastin.folder / "go").touch()
    assert job.wait(timeout=30) == 0
    assert_all_is_saved(lastin)


def stop_together(*processes):
    for process in processes:
        process.suspend()
        wait_until(lambda: process.status() == "stopped")


def kill_together(*processes):
    """So that none can start another again."""
    stop_together(*processes)
    for process in reversed(processes):
        process.kill()


def assert_all_is_saved(lastin):
    run, = lastin.json("runs")
    assert (run["state"], run["saved"], run["dropped"]) == ("ended", 40, 0), run


@pytest.mark.fault
def test_successors_number_persistent_and_remade_collectives_alike(lastin, build, monkeypatch):
    monkeypatch.setenv("LASTIN_TRANSPORT", "udp")
    job = lastin.start("mpi", "--", *mpirun(MPICH, 2, build(MPICH, "restarts.c")))

    def saved_so_far():
        return sum(run["saved"] for run in lastin.json("runs", status=None))

    for victim in (0, 1, None):
        # Enough for two checkpoints.
        enough = saved_so_far() + 2500
        wait_until(lambda: saved_so_far() > enough, 60, "more records")
        if victim is not None:
            agent_of(ranks_of(job, "restarts")[victim]).kill()
    (lastin.folder / "go").touch()
    rounds = int(job.communicate(timeout=60)[0])
    assert {one["barrier"]: one["saved"] + one["dropped"] for one in lastin.json("barriers")} == {
        "world": 3 * rounds, "copy": rounds}
    assert {(one["generation"] % 3, "MPI_Barrier" in one["call"])
            for one in lastin.json("list", "world") if one["state"] == "saved"} == {
                (0, False), (1, True), (2, False)}


@pytest.mark.fault
def test_an_agent_that_keeps_dying_is_the_reason_for_the_rest(lastin, edges, monkeypatch):
    monkeypatch.setenv("LASTIN_TRANSPORT", "udp")
    job = lastin.start("mpi", "--", *mpirun(OPENMPI, 2, edges(), "hang"))
    wait_for_saved(lastin, 20)
    keeper = agent_of(rank_process(job, 1)).parent()

    def kill_until_given_up():
        with contextlib.suppress(psutil.NoSuchProcess):
            for child in keeper.children():
                if child.name() == "lastin-agent":
                    child.rlimit(psutil.RLIMIT_CORE, (0, 0))
                    child.send_signal(signal.SIGABRT)  # As a fault of its own.
        return select.select([job.stderr], [], [], 0)[0] \
            and b"kept dying" in os.read(job.stderr.fileno(), 65536)

    wait_until(kill_until_given_up, 60, "word of it")
    (lastin.folder / "go").touch()
    assert job.wait(timeout=30) == 0
    record, = lastin.json("why", "world", 20)
    assert record["state"] == "dropped" and "rank 1's host kept dying" in record["reason"], record
    assert lastin.json("runs")[0]["state"] == "incomplete"


@pytest.mark.fault
def test_a_keeper_is_replaced_by_its_agent(lastin, edges):
    job = lastin.start("mpi", "--", *mpirun(OPENMPI, 2, edges(), "hang"))
    wait_for_saved(lastin, 20)
    agent_of(rank_process(job, 1)).parent().kill()
    assert "lost its keeper" in job.stderr.readline()
    agent_of(rank_process(job, 1)).kill()
    (lastin.folder / "go").touch()
    assert job.wait(timeout=30) == 0
    assert_all_is_saved(lastin)


@pytest.mark.fault
def test_any_one_of_a_keeper_its_agent_and_its_standby_brings_back_the_rest(lastin, edges):
    job = lastin.start("mpi", "--", *mpirun(OPENMPI, 2, edges(), "hang"))
    wait_for_saved(lastin, 20)
    standby = None
    for spared in ("standby", "keeper", "agent", "standby"):
        agent = agent_of(rank_process(job, 1))
        standby = standby_of(agent.parent(), but=standby)
        wait_until(lambda: "lastin-agent" not in " ".join(standby.cmdline()), what="its title")
        family = {"standby": standby, "keeper": agent.parent(), "agent": agent}
        kill_together(*(process for role, process in family.items() if role != spared))
        assert "started again" in job.stderr.readline()
    family = [*agent_of(rank_process(job, 1)).parent().children()]
    (lastin.folder / "go").touch()
    assert job.wait(timeout=30) == 0
    assert_all_is_saved(lastin)
    assert psutil.wait_procs(family, timeout=10)[1] == []


@pytest.mark.fault
def test_the_job_ends_and_says_so_when_its_keeper_is_lost_too(lastin, edges):
    """And the ranks cannot start another."""
    prefix = open_mpi_prefix(lastin)
    job = lastin.spawn(prefix / "bin" / "lastin", "mpi", "--", *mpirun(OPENMPI, 2, edges(), "hang"))
    wait_for_saved(lastin, 20)
    (prefix / "lib" / "lastin-agent").unlink()
    agent = agent_of(rank_process(job, 1))
    kill_together(standby_of(agent.parent()), agent.parent(), agent)
    (lastin.folder / "go").touch()
    assert job.wait(timeout=20) == 0
    assert job.stderr.read().count("stopped: the agent on rank 0's host died") == 1
    assert lastin.json("runs")[0]["state"] == "incomplete"


@pytest.mark.fault
def test_a_job_leaves_no_stopped_keeper_or_agent_behind(lastin, edges):
    job = lastin.start("mpi", "--", *mpirun(OPENMPI, 2, edges(), "hang"))
    wait_for_saved(lastin, 20)
    agent = agent_of(rank_process(job, 1))
    both = [agent.parent(), agent]
    stop_together(*both)
    (lastin.folder / "go").touch()
    try:
        assert job.wait(timeout=20) == 0
        assert psutil.wait_procs(both, timeout=10)[1] == []
    finally:
        for process in both:
            with contextlib.suppress(psutil.NoSuchProcess):
                process.kill()
    assert_all_is_saved(lastin)


@pytest.mark.fault
def test_a_stopped_keeper_whose_agent_has_died_costs_nothing(lastin, edges):
    job = lastin.start("mpi", "--", *mpirun(OPENMPI, 2, edges(), "hang"))
    wait_for_saved(lastin, 20)
    agent = agent_of(rank_process(job, 1))
    stop_together(agent.parent())
    agent.kill()
    (lastin.folder / "go").touch()
    assert job.wait(timeout=20) == 0
    assert_all_is_saved(lastin)


@pytest.mark.fault
def test_a_keeper_that_is_killed_in_mpi_finalize_costs_nothing(lastin, edges):
    job = lastin.start("mpi", "--", *mpirun(OPENMPI, 2, edges(), "hang"))
    wait_for_saved(lastin, 20)
    rank = rank_process(job, 1)
    agent = agent_of(rank)
    keeper = agent.parent()
    stop_together(keeper, agent)
    try:
        (lastin.folder / "go").touch()
        wait_until(lambda: "poll" in Path(f"/proc/{rank.pid}/wchan").read_text(), what="its wait")
    finally:
        keeper.kill()
        wait_until(lambda: agent.ppid() != keeper.pid)
        agent.resume()
    assert job.wait(timeout=20) == 0
    assert_all_is_saved(lastin)


@pytest.mark.parametrize("fault, word", [(signal.SIGSTOP, "hung"), (signal.SIGKILL, "died")])
@pytest.mark.fault
def test_the_job_ends_and_says_so_when_its_only_agent_is_lost(lastin, edges, fault, word):
    job = lastin.start("mpi", "--", *mpirun(OPENMPI, 2, edges(), "hang"))
    wait_for_saved(lastin, 20)
    agent = agent_of(rank_process(job, 1))
    agent.send_signal(fault)
    (lastin.folder / "go").touch()
    try:
        assert job.wait(timeout=20) == 0
    finally:
        with contextlib.suppress(psutil.NoSuchProcess):
            agent.kill()
    assert job.stderr.read().count(f"the agent on rank 0's host {word}") == 1
    assert_all_is_saved(lastin)


@pytest.mark.fault
def test_a_stopped_rank_does_not_stop_the_recording(lastin, edges):
    job = lastin.start("mpi", "--node-timeout", 1, "--", *mpirun(OPENMPI, 4, edges(), "hang"))
    wait_for_saved(lastin, 20)
    rank = rank_process(job, 1)
    rank.suspend()
    (lastin.folder / "go").touch()
    time.sleep(2)
    rank.resume()
    assert job.wait(timeout=30) == 0
    assert counts(lastin) == {"world": 40}
    assert saved(lastin)[20]["cause"]["node"] == 1
    assert "recording has stopped" not in job.stderr.read()


@pytest.mark.fault
def test_ranks_that_are_stopped_together_are_the_cause(lastin, edges):
    record(lastin, OPENMPI, 3, edges(), "stopped_together")
    cause = max((one["cause"] for one in saved(lastin)[60:62] if one["cause"]),
                key=lambda one: one["excess_ns"])
    assert cause["node"] in (1, 2) and cause["state"] == "stopped", cause


@pytest.mark.fault
def test_a_rank_that_scribbles_on_its_timeline_harms_no_other(lastin, edges):
    for seed in range(6):
        done = record(lastin, OPENMPI, 3, edges(), "scribble", seed, timeout=40)
        assert "a host's agent stops" not in done.stderr
        assert "node 0" not in done.stderr


@pytest.mark.fault
def test_timelines_are_private_and_have_no_name(lastin, edges):
    job = lastin.start("mpi", "--", *mpirun(OPENMPI, 3, edges(), "hang"))
    wait_for_saved(lastin, 20)
    agent = agent_of(rank_process(job, 0))
    shared = {one.path for one in agent.memory_maps(grouped=False) if one.perms.endswith("s")}
    assert {path.split()[0] for path in shared} == {"/memfd:lastin-timeline", "/memfd:lastin-turns"}
    rank_process(job, 1).kill()
    agent.wait(timeout=20)
    job.wait(timeout=30)


@pytest.mark.parametrize("how", ["exit", "crash", "term"])
@pytest.mark.parametrize("transport", ["auto", "udp"])
@pytest.mark.fault
def test_every_generation_that_all_entered_is_saved(lastin, edges, how, transport, monkeypatch):
    monkeypatch.setenv("LASTIN_TRANSPORT", transport)
    record(lastin, OPENMPI, 4, edges(), "sudden_end", how, status=None)
    assert [one["state"] for one in lastin.json("list", "world")] == ["saved"] * 100
    assert "MPI_Finalize" in lastin.json("why", "world", 100)[0]["reason"]


@pytest.mark.parametrize("whom", ["launcher", "all"])
@pytest.mark.fault
def test_a_time_limit_loses_no_finished_generation(lastin, edges, whom):
    job = lastin.start("mpi", "--", *mpirun(OPENMPI, 4, edges(), "endless"))
    wait_for_saved(lastin, 100)
    launcher = psutil.Process(job.pid)
    others = {agent_of(rank_process(job, 0)), *launcher.children(recursive=True)}
    for process in [launcher, *others] if whom == "all" else [launcher]:
        with contextlib.suppress(psutil.NoSuchProcess):
            process.terminate()
    job.wait(timeout=60)
    done = int.from_bytes((lastin.folder / "done").read_bytes(), "little")
    states = [one["state"] for one in lastin.json("list", "world", "--to", done - 1)]
    assert states == ["saved"] * done


@pytest.mark.parametrize("transport", ["auto", "udp"])
@pytest.mark.fault
def test_nothing_but_barriers_leaves_none_unaccounted(lastin, edges, transport, monkeypatch):
    """At millions a second the rings last milliseconds, and the ranks must not wait for them."""
    monkeypatch.setenv("LASTIN_TRANSPORT", transport)
    count = 50_000 if SANITIZER else 2_000_000
    record(lastin, OPENMPI, 2, edges(), "burst", count, 0)
    world, = lastin.json("barriers")
    assert (world["saved"] + world["dropped"], world["pending"]) == (count, 0), world
    assert world["saved"] > 0 and world["state"] == "ended", world


@pytest.mark.fault
def test_what_outruns_the_agent_is_dropped_with_that_reason(lastin, edges):
    """A lone rank makes ten million barriers a second. It shares its core with the agent."""
    count = 600_000 if SANITIZER else 5_000_000
    job = lastin.spawn("taskset", "-c", max(os.sched_getaffinity(0)), LASTIN, "mpi", "--",
                       *mpirun(OPENMPI, 1, edges(), "burst", count, 0))
    job.communicate(timeout=120)
    assert job.returncode == 0
    run, = lastin.json("runs")
    assert (run["state"], run["saved"] + run["dropped"]) == ("ended", count), run
    assert {gap["reason_code"] for gap in run["gaps"]} <= {"overwritten", "overloaded"}, run
    assert lastin.json("why", "world", count - 1)[0]["state"] == "saved"


def test_an_agent_may_use_the_jobs_idle_cores_behind_scripts(lastin, edges):
    """Two scripts, bound as the ranks are, stand between each and its launcher."""
    job_cores = sorted(os.sched_getaffinity(0))[:2]
    if len(job_cores) < 2:
        pytest.skip("it needs two cores")
    script = "sh", "-c", '"$@"; exit', "-"
    job = lastin.spawn("taskset", "-c", "{},{}".format(*job_cores), LASTIN, "mpi", "--",
                       *mpirun(OPENMPI, 2, "taskset", "-c", job_cores[0], *script, *script,
                               edges(), "hang"))
    wait_for_saved(lastin, 1)
    assert agent_of(rank_process(job, 0)).cpu_affinity() == job_cores
    (lastin.folder / "go").touch()
    assert job.wait(timeout=30) == 0


def test_a_run_without_a_generation_says_why(lastin, edges):
    done = record(lastin, OPENMPI, 2, edges(), "steps", 0)
    assert done.stderr.count("no generation was recorded") == 1


@pytest.mark.fault
def test_collectors_that_are_down_cost_only_seconds(lastin, edges):
    collectors = ",".join(f"127.0.0.1:{port}" for port in free_ports(3))
    began = time.monotonic()
    done = lastin.run("mpi", "--collectors", collectors, "--key-file", lastin.key_file(), "--",
                      *mpirun(OPENMPI, 2, edges(), "steps"))
    assert "lastin recover" in done.stderr and time.monotonic() - began < 30


def test_a_host_goes_by_its_lowest_ranks_settings(lastin, edges):
    keyless = ["env", "LASTIN_KEY_FILE=missing", edges(), "steps"]
    record(lastin, OPENMPI, 1, edges(), "steps", ":", "-n", 2, *keyless)
    assert counts(lastin) == {"world": 20}
    done = record(lastin, OPENMPI, 1, *keyless, ":", "-n", 2, edges(), "steps")
    assert done.stderr.count("not recording: rank 0") == 1 and "missing" in done.stderr


def test_a_host_without_the_key_leaves_the_program_running(lastin, edges, monkeypatch):
    monkeypatch.setenv("LASTIN_TRANSPORT", "udp")
    done = record(lastin, OPENMPI, 1, edges(), "steps", ":", "-n", 2,
                  "env", "LASTIN_KEY_FILE=missing", edges(), "steps")
    assert done.stderr.count("not recording: rank 1") == 1 and "missing" in done.stderr


@pytest.mark.parametrize("library, bare", [(OPENMPI, 0), (MPICH, 2)], ids=["first", "last"])
def test_a_rank_without_the_preload_leaves_the_program_running(lastin, edges, library, bare):
    ranks = [["env", *["-u", "LD_PRELOAD"] * (rank == bare), edges(library), "gullible"]
             for rank in range(3)]
    done = record(lastin, library, 1, *ranks[0], ":", "-n", 1, *ranks[1], ":", "-n", 1, *ranks[2])
    assert done.stderr.count("not recording") == 1
    assert f"rank {bare} has not loaded lastin" in done.stderr


def test_without_a_name_service_a_missing_preload_leaves_the_program_running(lastin, edges):
    as_by_srun = ["env", "-u", "OMPI_COMM_WORLD_LOCAL_SIZE"]
    record(lastin, OPENMPI, 2, *as_by_srun, edges(), "steps")
    assert counts(lastin) == {"world": 20}
    done = record(lastin, OPENMPI, 1, *as_by_srun, edges(), "gullible", ":", "-n", 1,
                  *as_by_srun, "-u", "LD_PRELOAD", edges(), "gullible")
    assert done.stderr.count("not recording: rank 1 has not loaded lastin") == 1
    assert os.listdir(lastin.folder) == ["lastin-data"]


def test_ranks_that_share_no_folder_can_skip_the_roll_call(lastin, edges):
    rank = ["env", "-u", "OMPI_COMM_WORLD_LOCAL_SIZE", "LASTIN_JOB_DIR=/proc"]
    done = record(lastin, OPENMPI, 2, *rank, edges(), "steps")
    assert done.stderr.count("not recording: cannot write in /proc") == 1
    record(lastin, OPENMPI, 2, *rank, "LASTIN_ROLL_CALL=off", edges(), "steps")
    assert counts(lastin) == {"world": 20}


def test_sessions_alone_are_said_not_to_be_recorded(lastin, edges):
    assert record(lastin, MPICH, 2, edges(MPICH), "session").stderr.count("never MPI_Init") == 1


def test_nothing_intercepted(lastin):
    assert "no MPI call was intercepted" in lastin.run("mpi", "--", "true").stderr


def test_preloaded_without_settings(lastin, edges):
    environment = {**os.environ, "LD_PRELOAD": str(BUILD / "lib" / "liblastin-mpi.so")}
    job = lastin.spawn(*mpirun(OPENMPI, 2, edges(), "steps"), env=environment)
    assert job.communicate(timeout=60)[1].count("LASTIN_COLLECTORS") == 1 and job.returncode == 0


@pytest.mark.parametrize("transport", ["auto", "udp"])
@pytest.mark.fault
def test_a_run_with_no_launcher_is_closed_when_its_writer_is_killed(lastin, edges, transport):
    """With an agent for each rank, all that rank 0 started is killed, as if its host were lost.
    The ranks cannot start another keeper."""
    store = Collectors(lastin).start().ready().flags
    prefix = open_mpi_prefix(lastin)
    job = lastin.spawn(*mpirun(
        OPENMPI, 2, "env", f"LD_PRELOAD={prefix}/lib/liblastin-mpi.so",
        f"LASTIN_COLLECTORS={store[1]}", f"LASTIN_KEY_FILE={store[3]}",
        f"LASTIN_TRANSPORT={transport}", edges(), "endless"))
    wait_until(lambda: any(run["saved"] for run in lastin.json("runs", *store)), what="a record")
    (prefix / "lib" / "lastin-agent").unlink()
    agent = agent_of(rank_process(job, 0))
    keeper = agent.parent()
    standby = standby_of(keeper)
    others = [child for child in keeper.children() if child not in (agent, standby)]
    kill_together(*others * (transport == "udp"), standby, keeper, agent)
    if transport == "udp":
        job.terminate()
    wait_until(lambda: lastin.json("runs", *store)[0]["state"] not in ("open", "silent"), 60,
               "the run's end")
    run, = lastin.json("runs", *store)
    assert run["state"] == "incomplete" and "the agent on rank 0's host" in run["note"], run
    job.terminate()
    job.wait(timeout=60)


def test_another_library_than_the_one_built_for(lastin, edges):
    prefix = open_mpi_prefix(lastin, "only open mpi")
    job = lastin.spawn(prefix / "bin" / "lastin", "mpi", "--",
                       *mpirun(MPICH, 2, edges(MPICH), "steps"))
    errors = job.communicate(timeout=60)[1]
    assert job.returncode == 0
    assert errors.count("libmpich.so.12 has the mpich ABI, for which lastin was not built") == 1
