"""Open bugs in which, on lastin's runtime or the C API, a wait on the path has the wrong link."""

import time

from conftest import free_ports
from known_issues import CONTROL, known_issue, promised
from live_run import lockstep, two_machines, wait_for_saved
from model_jobs import charged, drop, runtime_model, steps


def slow_steps(lastin, least_s):
    return [step for step in steps(lastin).values() if step["duration_ns"] > least_s * 1e9]


def on_each(machines, lastin, command, *words):
    hosts = ",".join(f"{one.address}:{port}" for one, port in zip(machines, free_ports(2)))
    flags = ["--hosts", hosts, "--key-file", lastin.key_file()]
    return [machine.start(command, *flags, "--host-index", index, *words)
            for index, machine in enumerate(machines)]


def cut(near, far, seconds):
    """Nothing that `far` sends arrives."""
    heal = drop(near, f"ip saddr {far.address}")
    time.sleep(seconds)
    heal()


@known_issue("computing-between-polls-hides-a-slow-node")
def test_a_slow_node_is_charged_though_the_others_compute_until_it_comes(lastin):
    lastin.run("run", "-n", 3, "--", runtime_model("computing_between_polls"), CONTROL)
    top = lastin.json("top", "--by", "node")
    with promised():
        assert charged(top, node=1) > 1e9  # Of 2 s.
