"""Open bugs in what is told of a paused or dead node of lastin's runtime."""

import random
import time

from conftest import free_ports, wait_until
from known_issues import CONTROL, known_issue, promised
from live_run import FOREVER, lockstep, replay_node, wait_for_saved
from whole_job import suspended


def barrier_status(lastin):
    [row] = [row for row in lastin.json("status") if row["kind"] == "barrier"]
    return row


def start_on(machines, key_file, command, *words):
    """`machines` are pairs of what starts a host's launcher, and its address."""
    ports = free_ports(len(machines))
    hosts = ",".join(f"{address}:{port}" for (_, address), port in zip(machines, ports))
    return [machine.start(command, "--hosts", hosts, "--key-file", key_file, "--host-index", index,
                          *words)
            for index, (machine, _) in enumerate(machines)]


@known_issue("status-lags-in-a-jobs-store")
def test_status_of_a_job_tells_of_a_paused_root_within_two_seconds(lastin):
    workload = lastin.workload(lockstep(4, FOREVER, 10_000))
    jobs = ([lastin.start("replay", workload)] if CONTROL
            else start_on([(lastin, "127.0.0.1")] * 2, lastin.key_file(), "replay", workload))
    wait_for_saved(lastin, 20)
    root = replay_node(jobs[0], 0)
    for _ in range(6):  # It depends on when the collectors last wrote their status.
        with suspended([root]):
            time.sleep(2)
            state = barrier_status(lastin)["state"]
        with promised():
            assert state == "root_silent"
        wait_until(lambda: barrier_status(lastin)["state"] == "running")
        time.sleep(random.random())
