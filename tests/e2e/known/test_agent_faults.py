"""Open bugs of MPI jobs whose hosts, agents and collectors suffer faults."""

import contextlib

import psutil
import pytest
from bench.mpi.jobs import OPENMPI
from conftest import LASTIN, json_lines, wait_until
from known_issues import known_issue, promised
from model_jobs import AS_A_STEP, kill_step
from mpi_programs import build, mpirun, sanitizer_options  # noqa: F401
from site_hosts import Hosts


@pytest.fixture
def victim(build):
    return build(OPENMPI, "fault_victims.c")


def rows(lastin, *words):
    return json_lines(lastin.run(*words, "--json", status=None).stdout)


def settled(lastin, barrier):
    return sum(row["saved"] + row["dropped"] for row in rows(lastin, "barriers")
               if row["barrier"] == barrier)


def start_on_hosts(lastin, count, ranks_a_host, *command):
    hosts = Hosts(lastin, [f"n{number}" for number in range(count)])
    return hosts, hosts.hub.start("mpi", "--", *hosts.mpirun(OPENMPI, ranks_a_host), *command)


@known_issue("slurm-crash-names-no-rank")
def test_a_rank_that_is_killed_is_named_though_its_helpers_end_with_it(lastin, victim):
    hosts, job = start_on_hosts(lastin, 2, 1, *AS_A_STEP, victim)
    wait_until(lambda: settled(lastin, "world") > 50, what="the first records")
    kill_step(hosts[1], victim)
    assert job.wait(timeout=60) != 0
    [run] = lastin.json("runs")
    assert run["state"] == "failed" and run["saved"] > 0
    with promised():
        assert "rank 1 was the first" in run["note"]


@known_issue("slurm-time-limit-loses-the-end")
def test_a_job_that_ends_with_its_script_at_sigterm_reads_failed(lastin, victim):
    # One rank, since Open MPI names shared memory by process ids, which other namespaces have too.
    step = lastin.spawn("unshare", "--map-root-user", *AS_A_STEP[1:], "sh", "-c", '"$@"; :',
                        "script", LASTIN, "mpi", "--", *mpirun(OPENMPI, 1, victim))
    wait_until(lambda: settled(lastin, "world") > 50, what="the first records")
    for process in psutil.Process(step.pid).children()[0].children(recursive=True):
        with contextlib.suppress(psutil.NoSuchProcess):
            process.terminate()
    step.wait(timeout=60)
    wait_until(lambda: lastin.json("runs")[0]["state"] != "open", what="the run's end")
    with promised():
        assert lastin.json("runs")[0]["state"] == "failed"
