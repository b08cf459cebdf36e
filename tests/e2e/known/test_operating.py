"""Open bugs of the operator's tools and the readers."""

import os
import time

import pytest
import requests

from bench.mpi.jobs import OPENMPI
from conftest import free_ports, json_lines, preloading, wait_until
from known_issues import known_issue, promised
from live_run import lockstep
from mpi_programs import build, mpirun, sanitizer_options  # noqa: F401
from standing import Collectors
from whole_job import NO_LOCKS

CHAIN = ("--run", "exp-*")


def record_model(lastin, program, run, *words, flags=()):
    """On one rank, whose collectives wait for nobody's core."""
    lastin.run("mpi", "--run", run, *flags, "--", *mpirun(OPENMPI, 1, program, *words))


@pytest.fixture
def unlike_guesses(lastin, build):  # noqa: F811
    """Two runs of 30 steps of one program. The slow solver's iterations are taken for steps."""
    program = build(OPENMPI, "restarted_model.c")
    record_model(lastin, program, "exp-1", 1, 30, 40_000, 40_000)
    record_model(lastin, program, "exp-2", 1, 30, 100_000, 0)


@known_issue("compare-pairs-unlike-guesses")
def test_compare_does_not_hold_one_loop_against_another(lastin, unlike_guesses):
    done = lastin.run("compare", "exp-1", "exp-2", "--json", status=None)
    with promised():
        assert [row for row in json_lines(done.stdout)
                if not row["doubt"] and row["before"]["saved"] != row["after"]["saved"]] == []


def end_without_collectors(lastin, collectors, job):
    """Returns the file that run exp-1 has left, once the collectors are back."""
    def has_steps():
        done = lastin.run(
            "why", "step", 20, "--run", "exp-1", *collectors.flags, "--json", status=None)
        return [row for row in json_lines(done.stdout) if row["state"] == "saved"]

    wait_until(has_steps, 60, "the first steps")
    collectors.kill()
    assert job.wait(timeout=120) == 0
    collectors.start().ready()
    [alone] = lastin.json("why", "step", 990, "--run", "exp-1", *collectors.flags)
    assert alone["state"] == "pending"
    [file] = lastin.folder.glob("*.undelivered")
    return file


@known_issue("experiment-renumbered-by-recover")
def test_a_saved_step_of_a_chain_outlasts_the_recovery_of_an_earlier_job(lastin):
    collectors = Collectors(lastin).start().ready()
    replay = ["replay", lastin.workload(lockstep(2, 1000, us=5000)), *collectors.flags]
    file = end_without_collectors(lastin, collectors, lastin.start(*replay, "--run", "exp-1"))
    lastin.run(*replay, "--run", "exp-2", "--simulate")
    question = ["why", "step", 990, *CHAIN, *collectors.flags]
    before = lastin.json(*question, status=None)
    lastin.run("recover", file, *collectors.flags)
    after = lastin.json(*question)
    with promised():
        assert [row for row in before if row["state"] == "saved"] in ([], after)


@known_issue("experiment-denies-pending-steps")
def test_an_undelivered_step_of_an_earlier_job_is_pending_in_the_chain(lastin, build):  # noqa: F811
    program = build(OPENMPI, "restarted_model.c", "-DMARKS")
    collectors = Collectors(lastin).start().ready()
    end_without_collectors(lastin, collectors, lastin.start(
        "mpi", "--run", "exp-1", *collectors.flags, "--",
        *mpirun(OPENMPI, 1, program, 1, 1000, 4000, 0)))
    record_model(lastin, program, "exp-2", 1001, 20, 1000, 0, flags=collectors.flags)
    answer = lastin.json("why", "step", 990, *CHAIN, *collectors.flags, status=None)
    with promised():
        assert [row["state"] for row in answer] == ["pending"]


@known_issue("lost-run-file-ends-failed-job")
def test_a_failed_job_does_not_read_ended_after_the_loss_of_one_file(lastin, build):  # noqa: F811
    script = ["sh", "-c", '"$0" 1 40 1000 0; exit 3', build(OPENMPI, "restarted_model.c")]
    lastin.run("mpi", *NO_LOCKS, "--", *mpirun(OPENMPI, 1, *script), status=3,
               env=preloading("shared_fs"))
    assert [row["state"] for row in lastin.json("runs", *NO_LOCKS)] == ["failed"]
    [file] = (lastin.folder / NO_LOCKS[1]).glob("job-*/run")
    file.unlink()
    wait_until(lambda: lastin.run("verify", "--repair", *NO_LOCKS, status=None).returncode == 0)
    [run] = lastin.json("runs", *NO_LOCKS)
    with promised():
        assert run["state"] == "failed"


@known_issue("doctor-ignores-store-variable")
def test_the_doctor_tries_the_store_that_the_variable_names(lastin):
    store = lastin.key_file("file") / "store"
    lastin.run("doctor", "--store", store, status=1)
    [host] = lastin.json("doctor", status=None, env={**os.environ, "LASTIN_STORE": str(store)})
    with promised():
        assert any("cannot write" in problem for problem in host["problems"])


@known_issue("metrics-miss-a-dead-peer")
def test_the_metrics_count_a_peer_that_has_died(lastin):
    [port] = free_ports(1)
    collectors = Collectors(lastin)
    collectors.start(0, more=["--metrics", f"127.0.0.1:{port}"]).start(1, 2).ready()
    collectors.kill(1, 2)

    def all_heard():
        metrics = requests.get(f"http://127.0.0.1:{port}/metrics", timeout=60).text
        return "lastin_peers_unheard 0" in metrics.splitlines()

    deadline = time.monotonic() + 8
    while all_heard() and time.monotonic() < deadline:
        time.sleep(0.2)
    with promised():
        assert not all_heard()
