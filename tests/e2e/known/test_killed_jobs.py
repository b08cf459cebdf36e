"""What readers are told of a job of which no process was left to say that it ended."""

import contextlib
import os
import signal
import subprocess

from known_issues import known_issue, promised
from live_run import FOREVER, family, lockstep, start_collectors, wait_for_saved


@known_issue("wholly-killed-run-stays-open")
def test_a_follower_ends_with_a_job_that_was_killed_whole(lastin):
    store = start_collectors(lastin)
    job = lastin.start("replay", lastin.workload(lockstep(2, FOREVER)), *store)
    wait_for_saved(lastin, 20, *store)
    follower = lastin.start("list", "step", "--follow", *store, stdout=subprocess.DEVNULL)
    doomed = [job.pid, *(one.pid for one in family(job))]
    for number in signal.SIGSTOP, signal.SIGKILL:
        for pid in doomed:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, number)
    with contextlib.suppress(subprocess.TimeoutExpired):
        follower.wait(5)
    with promised():
        assert follower.returncode is not None
