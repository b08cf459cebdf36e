"""Open bugs in telling a live job from a dead one."""

import contextlib

from conftest import wait_until
from known_issues import known_issue, promised
from whole_job import OtherMachine, start_with_own_collectors, suspended


@known_issue("wholly-killed-run-stays-open")
def test_a_job_that_was_killed_whole_is_over_for_another_machine(lastin):
    processes = start_with_own_collectors(lastin)
    far = OtherMachine(lastin)
    with suspended(processes):
        for process in processes:
            process.kill()
    with contextlib.suppress(AssertionError):
        wait_until(lambda: far.json("runs")[0]["state"] != "open", 6)
    [run] = far.json("runs")
    with promised():
        assert run["state"] != "open"
