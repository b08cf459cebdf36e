"""Open bugs in what is told of a paused or dead node of lastin's runtime."""

import random
import time

from conftest import free_ports, json_lines, wait_until
from known_issues import CONTROL, known_issue, promised
from live_run import (FOREVER, SAMPLE_NODE, family, lockstep, replay_node, two_machines,
                      wait_for_saved)
from model_jobs import charged, drop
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


@known_issue("status-misses-a-paused-node-0")
def test_status_names_a_paused_node_0_that_is_no_barriers_root(lastin):
    server, model = (3, [0, 2]) if CONTROL else (0, [1, 3])
    job = lastin.start("replay", lastin.workload({
        "nodes": 4, "steps": FOREVER, "groups": {"server": [server, server], "model": model},
        "barriers": {"step": "model"},
        "ops": [{"name": "forcing", "on": "server", "us": 1000,
                 "after": [{"barrier": "step", "lag": 1}]},
                {"name": "work", "on": "model", "us": 5000, "arrive": "step",
                 "after": [{"op": "forcing", "node": server}]}]}))
    wait_for_saved(lastin, 20)
    with suspended([replay_node(job, server)]):
        wait_until(lambda: barrier_status(lastin)["state"] == "waiting")
        with promised():
            wait_until(lambda: barrier_status(lastin)["silent"] == str(server), 4)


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


@known_issue("death-in-a-cut-names-a-survivor")
def test_a_node_that_dies_while_its_host_is_cut_off_is_the_one_named(lastin):
    near, far = two_machines(lastin)
    jobs = start_on([(one, one.address) for one in (near, far)], lastin.key_file(), "run",
                    "-n", 4, "--grace", 30, "--", SAMPLE_NODE, FOREVER)
    wait_for_saved(lastin, 20)
    [node_3] = [one for one in family(jobs[1])
                if one.name() == SAMPLE_NODE.name and one.environ()["LASTIN_NODE"] == "3"]
    heal = (lambda: None) if CONTROL else drop(near, f"ip saddr {far.address}")
    node_3.kill()
    assert jobs[1].wait(30) == 137
    heal()
    told = json_lines(jobs[0].communicate(timeout=60)[0])
    assert len(told) == 2
    with promised():
        assert {row["blames"] for row in told} == {3}


@known_issue("waiting-nodes-stop-is-not-divided")
def test_a_waiting_node_is_charged_only_for_what_it_stood_still_beyond_the_others(lastin):
    lengths_us = (100, 50_000) if CONTROL else (50_000, 100)
    ops = [{"name": name, "on": name, "us": us, "arrive": "step",
            "after": [{"barrier": "step", "lag": 1}]} for name, us in zip("ab", lengths_us)]
    # Node 3 stops 3 s before the others, and all go on together.
    faults = [{"kind": "pause", "node": node, "at_us": at_us, "us": 7_525_000 - at_us}
              for node, at_us in enumerate([5_025_000] * 3 + [2_025_000])]
    lastin.run("replay", "--simulate", lastin.workload({
        "nodes": 4, "steps": 100, "groups": {"a": [0, 2], "b": [3, 3]}, "barriers": {"step": "all"},
        "ops": ops, "simulation": {"faults": faults}}))
    [slow] = [step for step in lastin.json("list", "step") if step["duration_ns"] > 5e9]
    own_ns = charged(slow["causes"], "excess_ns", node=3, scope="node")
    with promised():
        assert 2.5e9 < own_ns < 3.5e9
