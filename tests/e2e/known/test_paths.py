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


@known_issue("cut-charged-for-each-open-generation")
def test_a_cut_is_charged_once_however_many_generations_were_open(lastin):
    workload = lockstep(4, 500, us=10_000)
    workload["ops"][0]["after"][0]["lag"] = 1 if CONTROL else 8
    machines = two_machines(lastin)
    jobs = on_each(machines, lastin, "replay", lastin.workload(workload))
    wait_for_saved(lastin, 50)
    cut(*machines, 1)
    assert [job.wait(60) for job in jobs] == [0, 0]
    lost_ns = sum(step["duration_ns"] - 10e6 for step in slow_steps(lastin, 0.1))
    top = lastin.json("top", "--by", "op")
    with promised():
        assert 0.5 * lost_ns < charged(top, kind="message") < 1.5 * lost_ns


@known_issue("computing-between-polls-hides-a-slow-node")
def test_a_slow_node_is_charged_though_the_others_compute_until_it_comes(lastin):
    lastin.run("run", "-n", 3, "--", runtime_model("computing_between_polls"), CONTROL)
    top = lastin.json("top", "--by", "node")
    with promised():
        assert charged(top, node=1) > 1e9  # Of 2 s.
