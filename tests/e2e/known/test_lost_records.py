"""Open bugs in which a fault of lastin's own ends the recording of a job that goes on."""

import ctypes
import os
import time

from conftest import json_lines, wait_until
from edge_jobs import edges, kill_helpers, ranks_of  # noqa: F401
from known_issues import CONTROL, known_issue, promised
from live_run import is_gone, kill_all, wait_for_saved
from model_jobs import Cluster, model, own_cache, processes_on, ring  # noqa: F401
from mpi_programs import build, saved  # noqa: F401
from whole_job import suspended


def helpers(host, *roles):
    return [one for one in processes_on(host) if not is_gone(one)
            and one.info["name"] in {f"lastin-{role}" for role in roles}]


def under_way(lastin, model, how, count=2):
    hosts = Cluster(lastin, count)
    job = hosts.start(model("gated_steps", "-DLIBRARY_SPINS"), how)
    job.says("under way")
    wait_for_saved(lastin, 40)
    return hosts, job


def last_step(lastin, job):
    """Lets the job take its last 50 steps."""
    (lastin.folder / "go").touch()
    job.finish()
    return next(int(line.split()[1]) for line in job.lines() if line.startswith("last "))


def ends_saved(lastin, job):
    done = lastin.run("why", "world", last_step(lastin, job) - 1, "--json", status=None)
    return [row["state"] for row in json_lines(done.stdout)] == ["saved"]


@known_issue("killed-helpers-end-the-recording")
def test_recording_goes_on_if_all_helpers_are_killed_after_a_rank_has_ended(
        lastin, model, monkeypatch):
    monkeypatch.setenv("OMPI_MCA_orte_allowed_exit_without_sync", "1")
    job = ring(lastin, 4, model("survivors"))
    wait_for_saved(lastin, 80)

    def living():
        return [one for one in ranks_of(job.process, model("survivors").name) if not is_gone(one)]

    wait_until(lambda: CONTROL or len(living()) == 2, what="two ranks' ends")
    ranks = living()
    with suspended(ranks):
        kill_helpers(ranks[-1])
    job.says("done")
    time.sleep(2)
    [count] = [row["saved"] for row in lastin.json("barriers") if row["barrier"] == "long"]
    job.terminate()  # Open MPI's MPI_Finalize often hangs after a rank has left, also alone.
    with promised():
        assert count > 400


@known_issue("unread-communicators-end-the-recording")
def test_recording_goes_on_after_a_debugger_held_the_helpers_through_many_communicators(
        lastin, model):
    [host], job = under_way(lastin, model, "churn", count=1)
    held = helpers(host, "keeper") + helpers(host, "agent")
    attach, detach = 16, 17
    for process in held:
        assert ctypes.CDLL(None).ptrace(attach, process.pid, None, None) == 0
        os.waitpid(process.pid, 0)
    (lastin.folder / "begin").touch()
    job.says("churned")
    for process in held:
        assert ctypes.CDLL(None).ptrace(detach, process.pid, None, None) == 0
    went_on = ends_saved(lastin, job)
    with promised():
        assert went_on


@known_issue("new-name-waits-for-a-silent-host")
def test_a_communicator_that_is_named_during_another_hosts_outage_is_saved(lastin, model):
    hosts = Cluster(lastin, 2)
    job = hosts.start(model("late_name"), ranks=[2, 2])
    wait_for_saved(lastin, 20)
    with suspended([] if CONTROL else helpers(hosts[1], "agent")):
        (lastin.folder / "begin").touch()
        job.says("met")
        time.sleep(7)  # A barrier on some hosts waits 5 s for the others' word on a delay.
        counts = {row["barrier"]: row["saved"] for row in lastin.json("barriers")}
    (lastin.folder / "go").touch()
    job.finish()
    assert len(saved(lastin, "ocean")) == 20
    with promised():
        assert counts.get("ocean") == 20


@known_issue("delete-takes-a-job-with-no-witness")
def test_a_job_with_no_helpers_collectors_or_first_rank_is_not_deleted(lastin, edges):  # noqa: F811
    hosts = Cluster(lastin, 1)
    [host] = hosts
    hosts.start("--enable-recovery", edges(), "hang", ranks=[2], flags=["--run", "night"])
    wait_for_saved(lastin, 20)

    def named(*starts):
        return [one for one in processes_on(host)
                if not is_gone(one) and one.info["name"].startswith(starts)]

    wait_until(lambda: len(named("lastin-warden")) == 3)
    [first] = [one for one in named("edges") if one.environ()["OMPI_COMM_WORLD_RANK"] == "0"]
    if not CONTROL:
        kill_all([first])
    with suspended(doomed := named("lastin")):
        kill_all(doomed)
    time.sleep(5)  # A collector's last status counts for 4 s.
    assert named("edges")
    with promised():
        assert host.run("delete", "--run", "night", status=None).returncode == 2
