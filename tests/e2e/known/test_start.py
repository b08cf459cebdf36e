"""Open bugs of the launcher."""

import os
import resource
import sys
import time

import psutil

from known_issues import CONTROL, known_issue, promised
from test_prefix import as_user, open_folder  # noqa: F401
from test_signals import SAVER, start_saver


@known_issue("slow-sweep-signals-twice")
def test_a_signal_for_every_process_comes_once_however_slow_its_sender(lastin):
    run, _ = start_saver(lastin, "mpi", "--", *SAVER, 2)
    others = psutil.Process(run.pid).children(recursive=True)
    run.terminate()
    time.sleep(0 if CONTROL else 1)
    for one in others:
        one.terminate()
    with promised():
        assert run.stdout.read() == "heard\nsaved\n"


@known_issue("near-process-limit-kills-job")
def test_another_user_can_start_all_the_processes_that_a_large_limit_allows(
        lastin, open_folder):  # noqa: F811
    limit = 128 + 4 * os.cpu_count()
    threads = limit - (100 if CONTROL else 1)
    script = ("import threading, time\n"
              f"for _ in range({threads}):\n"
              "    threading.Thread(target=time.sleep, args=[60], daemon=True).start()")
    status, errors = as_user(
        lastin, 40_000 + os.getpid() % 20_000, "mpi", "--", sys.executable, "-c", script,
        preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_NPROC, (limit, limit)))
    assert "not recording" not in errors and (status == 0 or "start new thread" in errors), errors
    with promised():
        assert status == 0
