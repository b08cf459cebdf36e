"""Open bugs in telling a live job from a dead one."""

import contextlib

from conftest import preloading, wait_until
from known_issues import known_issue, promised
from live_run import is_gone
from whole_job import start_with_own_collectors, suspended

STORE = ["--store", "shared-fs/store"]


def start_without_locks(lastin):
    """There nothing tells a killed job from a suspended one."""
    return start_with_own_collectors(lastin, *STORE, env=preloading("shared_fs"))


@known_issue("wholly-killed-run-stays-open")
def test_a_job_that_was_killed_whole_is_over(lastin):
    processes = start_without_locks(lastin)
    with suspended(processes):
        for process in processes:
            process.kill()
    with contextlib.suppress(AssertionError):
        wait_until(lambda: lastin.json("runs", *STORE)[0]["state"] != "open", 6)
    [run] = lastin.json("runs", *STORE)
    with promised():
        assert run["state"] != "open"


@known_issue("delete-removes-a-paused-run")
def test_delete_refuses_a_job_that_is_suspended_with_its_collectors(lastin):
    with suspended(start_without_locks(lastin)):
        deletion = lastin.run("delete", "--run", "night", *STORE, status=None)
    with promised():
        assert deletion.returncode != 0


@known_issue("live-job-without-collectors-reads-incomplete", always=False)
def test_a_job_that_outlives_its_collectors_stays_open(lastin):
    processes = start_with_own_collectors(lastin)
    collectors, launcher = processes[:3], processes[3]
    for collector in collectors:
        collector.kill()
    with contextlib.suppress(AssertionError):
        wait_until(lambda: lastin.json("runs")[0]["state"] != "open", 6)
    [run] = lastin.json("runs")
    assert not is_gone(launcher)
    with promised():
        assert run["state"] == "open"
