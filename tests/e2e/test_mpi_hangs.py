"""What `status`, `runs` and `why` tell of a job that hangs."""

import signal

import pytest

from bench.mpi.jobs import OPENMPI, PROGRAMS
from conftest import json_lines, wait_until
from edge_jobs import agent_of, ranks_of, wait_for_saved
from mpi_programs import build, mpirun, sanitizer_options  # noqa: F401
from perf_sites import site  # noqa: F401
from test_mpi_harmless import build_plain
from whole_job import suspended


@pytest.mark.parametrize("call, transport", [
    ("reduce", "udp"), ("split", "auto"), ("file", "auto"), ("group", "udp"), ("inter", "auto")])
def test_status_names_who_has_not_entered(lastin, build, call, transport):  # noqa: F811
    job = lastin.start("mpi", "--transport", transport, "--fan-in", 2, "--",
                       *mpirun(OPENMPI, 4, build(OPENMPI, "hangs.c"), call))

    def awaited():
        rows = json_lines(lastin.run("status", "--json", status=None).stdout)
        return [row["waiting_for"] for row in rows if row.get("barrier") == "world"]

    wait_until(lambda: awaited() == ["2"] and lastin.json("barriers")[0]["saved"], 60,
               "status naming rank 2")
    (lastin.folder / "go").touch()
    wait_until(lambda: awaited() == [""], 60, "status naming nobody")
    (lastin.folder / "end").touch()
    assert job.wait(timeout=60) == 0


def status_rows(lastin, kind):
    rows = json_lines(lastin.run("status", "--json", status=None).stdout)
    return [row for row in rows if row["kind"] == kind]


def start_stalled(lastin, program, how, transport, ends, flags=()):
    job = lastin.start("mpi", "--transport", transport, "--fan-in", 2, "--",
                       *mpirun(OPENMPI, 4, *flags, program, how))
    wait_for_saved(lastin, 20)
    wait_until(lambda: [(row["held_up_by"], row["cycle"], row["unheard"])
                        for row in status_rows(lastin, "hang")] == [(*ends, "")],
               60, "status telling of the hang")
    return job


def kill(lastin, job):
    job.terminate()
    job.wait(timeout=60)
    wait_until(lambda: lastin.json("runs")[0]["state"] == "failed", 60, "the run's end")
    return lastin.json("runs")[0]


@pytest.mark.parametrize("how, transport, others", [
    ("sendrecv", "udp", "inside MPI, in MPI_Sendrecv"),
    ("waitall", "auto", "inside MPI, in MPI_Waitall"),
    ("helpers", "udp", "inside MPI, in MPI_Waitall"),
    ("poll", "auto", "polling MPI"),
    ("finalize", "udp", "inside MPI, in MPI_Finalize")])
def test_a_hung_rank_is_named_also_after_the_job_is_killed(lastin, build, how,  # noqa: F811
                                                           transport, others):
    job = start_stalled(lastin, build(OPENMPI, "stuck.c"), how, transport, ("2", ""))
    wait_until(lambda: all(words in lastin.run("status", status=None).stdout
                           for words in ("world: stalled", "held up by rank 2", "read_forcing")),
               60, "status giving the stack")
    hang = kill(lastin, job)["hang"]
    assert (hang["held_up_by"], hang["cycle"], hang["waiting"]) == ("2", "", "0-1,3")
    assert hang["duration_ns"] >= 1e9
    hung, waiting = hang["groups"]
    assert "read_forcing" in [frame["function"] for frame in hung["stack"]]
    assert waiting["text"].startswith(f"ranks 0-1,3: {others}")
    for command in (["runs"], ["why", "world", 20]):
        assert "held up by rank 2" in lastin.run(*command).stdout


def test_a_loop_with_a_region_in_it_is_no_progress(lastin, build):  # noqa: F811
    job = start_stalled(lastin, build(OPENMPI, "stuck.c"), "timed", "udp", ("2", ""))
    assert kill(lastin, job)["hang"]["held_up_by"] == "2"


@pytest.mark.parametrize("transport", ["auto", "udp"])
def test_a_dead_rank_holds_up_those_that_wait_for_it(lastin, build, transport):  # noqa: F811
    job = start_stalled(lastin, build(OPENMPI, "stuck.c"), "dies", transport, ("2", ""),
                        ["--enable-recovery"])
    hang = kill(lastin, job)["hang"]
    assert "held up by rank 2, dead" in hang["summary"] and hang["groups"][0]["state"] == "dead"


@pytest.mark.parametrize("who", ["the culprit", "all"])
def test_a_handler_that_finalizes_replaces_no_hang(lastin, build, who):  # noqa: F811
    job = start_stalled(lastin, build(OPENMPI, "stuck.c"), "tidy", "auto", ("2", ""))
    for rank in ranks_of(job, "stuck"):
        if who == "all" or rank.environ()["OMPI_COMM_WORLD_RANK"] == "2":
            rank.send_signal(signal.SIGUSR1)

    def lasted_ns():
        return sum(row["duration_ns"] for row in status_rows(lastin, "hang"))

    before_ns = lasted_ns()
    wait_until(lambda: job.poll() is not None or lasted_ns() > before_ns + 2e9, 60, "further looks")
    job.terminate()
    job.wait(timeout=60)
    assert lastin.json("runs")[0]["hang"]["held_up_by"] == "2"


def test_a_deadlock_is_told_apart_from_the_ranks_behind_it(lastin, build):  # noqa: F811
    job = start_stalled(lastin, build(OPENMPI, "stuck.c"), "cycle", "udp", ("", "1-2"))
    assert "ranks 1-2 waiting for each other" in kill(lastin, job)["hang"]["summary"]


def test_a_long_step_that_ends_is_no_hang(lastin, build):  # noqa: F811
    job = start_stalled(lastin, build(OPENMPI, "stuck.c"), "sendrecv", "auto", ("2", ""))
    (lastin.folder / "go").touch()
    wait_until(lambda: not status_rows(lastin, "hang"), 60, "status telling of no hang")
    assert "hang" not in kill(lastin, job)


def test_watch_tells_of_a_hang_once_and_ends_with_the_run(lastin, build):  # noqa: F811
    job = start_stalled(lastin, build(OPENMPI, "stuck.c"), "poll", "auto", ("2", ""))
    watch = lastin.start("watch", "--stalled", "1s", "--exec", "cat >> told")
    patient = lastin.start("watch", "--stalled", "1h", "--exec", "cat >> told")
    wait_until(lambda: (lastin.folder / "told").exists(), 60, "watch telling of the hang")
    kill(lastin, job)
    assert (watch.wait(timeout=60), patient.wait(timeout=60)) == (0, 0)
    [line] = (lastin.folder / "told").read_text().splitlines()
    assert "held up by rank 2" in line


def test_watch_speaks_when_the_first_host_freezes(lastin, build):  # noqa: F811
    job = start_stalled(lastin, build(OPENMPI, "stuck.c"), "waitall", "udp", ("2", ""))
    (told := lastin.folder / "told").touch()
    lastin.start("watch", "--stalled", "1s", "--exec", "cat >> told")
    wait_until(told.read_text, 60, "watch telling of the hang")
    [rank] = [one for one in ranks_of(job, "stuck") if one.environ()["OMPI_COMM_WORLD_RANK"] == "0"]
    agent = agent_of(rank)
    with suspended([agent.parent(), agent]):  # Its keeper would replace it.
        wait_until(lambda: "rank 0's host is silent" in told.read_text(), 60, "word of the silence")


def test_an_openmp_thread_that_hangs_has_its_function(lastin):
    """ThreadSanitizer cannot see OpenMP's own barriers, so the program has no sanitizer."""
    program = build_plain(lastin.folder / "program", "stuck_worker.c", "-fopenmp")
    start_stalled(lastin, program, "", "auto", ("1", ""))
    wait_until(lambda: "read_tile" in lastin.run("status", status=None).stdout, 60, "its stack")


def test_a_python_rank_that_hangs_in_a_blocking_call_has_its_function(lastin):
    start_stalled(lastin, "/usr/bin/python3", PROGRAMS / "stuck.py", "auto", ("1", ""))
    wait_until(lambda: "stuck.py:9) < <module>" in lastin.run("status", status=None).stdout, 60,
               "its line")


@pytest.mark.parametrize("site", ["all"], indirect=True)
@pytest.mark.parametrize("how", ["sleep", "after_waits", "spin"])
def test_a_rank_that_froze_in_a_handler_inside_a_collective_is_named(
        lastin, site, how):  # noqa: F811
    spins = how == "spin" and site.access != "none"
    program = build_plain(lastin.folder / "program", "stuck_in_handler.c", f"-DSPINS={spins:d}")
    hung = kill(lastin, start_stalled(lastin, program, how, "udp", ("1", "")))["hang"]["groups"][0]
    assert hung["state"] == ("running" if spins else "blocked")
    assert "freeze" in [frame["function"] for frame in hung["stack"]]


def test_ranks_that_call_mpi_from_a_handler_wait_there(lastin):
    program = build_plain(lastin.folder / "program", "stuck_in_handler.c", "-DSPINS=0")
    start_stalled(lastin, program, "checkpoint", "auto", ("1", ""))
    [hang] = wait_until(lambda: [row for row in status_rows(lastin, "hang")
                                 if row["duration_ns"] > 2e9], 60, "further looks")
    assert (hang["held_up_by"], hang["waiting"]) == ("1", "0,2-3")


def test_a_waiting_rank_that_enters_a_handler_later_holds_up_no_job(lastin):
    def hang_of_over(length_ns):
        return wait_until(lambda: [row for row in status_rows(lastin, "hang")
                                   if row["duration_ns"] > length_ns], 60, "further looks")[0]

    program = build_plain(lastin.folder / "program", "stuck_in_handler.c", "-DSPINS=0")
    job = start_stalled(lastin, program, "late", "auto", ("2", ""))
    before_ns = hang_of_over(1.5e9)["duration_ns"]
    for rank in ranks_of(job, "program"):
        if rank.environ()["OMPI_COMM_WORLD_RANK"] != "2":
            rank.send_signal(signal.SIGUSR1)
    assert hang_of_over(2.5 * before_ns + 1e9)["held_up_by"] == "2"


@pytest.mark.parametrize("rank, states", [
    ("1", {"ocean": "stalled", "air": "running"}), ("3", {"ocean": "running", "air": "stalled"})])
def test_only_the_barriers_of_a_hung_part_read_stalled(lastin, build, rank, states):  # noqa: F811
    start_stalled(lastin, build(OPENMPI, "stuck_part.c"), rank, "auto", (rank, ""))
    wait_until(lambda: states.items() <= {
        row["barrier"]: row["state"] for row in status_rows(lastin, "barrier")}.items(), 60)
