"""Application nodes that pause, die, fail, are cut off or get datagrams that are not theirs."""

import random
import socket
import sys
import time

import pytest
from conftest import json_lines, wait_until
from live_run import (FOREVER, SAMPLE_NODE, SANITIZED, family, is_gone, lockstep, replay_node,
                      saved, start_collectors, two_machines, wait_for_saved)
from model_jobs import drop

NODES = 7
FAN_IN = ["--fan-in", 2]
ROOT, COMBINER, LEAF = 0, 1, 6
OUTAGE_S = 3
every_role = pytest.mark.parametrize(
    "victim", [ROOT, COMBINER, LEAF], ids=["root", "combiner", "leaf"])
either_transport = pytest.mark.usefixtures("either_transport")


def missing(lastin, *store):
    """The nodes that `status` says are holding the run up, and those at the far end of a link
    that it says is broken."""
    named = set()
    for row in lastin.json("status", *store):
        if row["state"] == "root_silent":
            named.add(str(row["root"]))
        named.update(filter(None, [row.get("silent")]))
        named.update(f"cannot reach {link['peer_nodes']}" for link in row.get("unreachable", []))
    return named


def check_outage(lastin, victim, begin, end, *store, cut=False):
    """While `victim` is away `status` names it. Afterwards the run goes on, and blames it."""
    wait_for_saved(lastin, 100, *store)
    begin()
    began = time.monotonic()
    allowed = {str(victim), f"cannot reach {victim}"} if cut else {str(victim)}
    wait_until(lambda: set() < missing(lastin, *store) <= allowed, 2, "status naming the node")
    time.sleep(began + OUTAGE_S - time.monotonic())
    held = saved(lastin, *store)
    end()

    wait_for_saved(lastin, held + 100, *store)
    wait_until(lambda: not missing(lastin, *store), what="status clearing")
    rows = lastin.json("list", "step", *store, "--to", held + 99)
    assert [row["generation"] for row in rows if row["state"] == "saved"] == list(range(held + 100))
    return max(rows, key=lambda row: row["duration_ns"])


@every_role
@either_transport
def test_a_paused_node_is_named_and_then_blamed(lastin, victim):
    launcher = lastin.start("replay", lastin.workload(lockstep(NODES, FOREVER)), *FAN_IN)
    node = replay_node(launcher, victim)
    slowest = check_outage(lastin, victim, node.suspend, node.resume)
    assert slowest["cause"]["node"] == victim
    assert slowest["cause"]["excess_ns"] > 0.9 * OUTAGE_S * 1e9


@every_role
def test_a_node_that_is_cut_off_is_named_and_then_is_one_end_of_a_slow_message(lastin, victim):
    near, far = two_machines(lastin)
    store = start_collectors(near, near.address)
    machines = [far if node == victim else near for node in range(NODES)]
    hosts = ",".join(f"{machine.address}:{7000 + node}" for node, machine in enumerate(machines))
    workload = lastin.workload(lockstep(NODES, FOREVER))
    for node, machine in enumerate(machines):
        machine.start("replay", workload, *store, *FAN_IN, "--hosts", hosts, "--host-index", node)
    slowest = check_outage(near, victim, lambda: near.ip("link set cable down"),
                           lambda: near.ip("link set cable up"), *store, cut=True)
    assert slowest["cause"]["kind"] == "message"
    assert victim in (slowest["cause"]["node"], slowest["cause"]["peer"])
    assert all(row["lost_ns"] < 1e9 for row in near.json("top", "--by", "node", *store))
    assert slowest["cause"]["excess_ns"] > 0.9 * OUTAGE_S * 1e9


def sample_node(launcher, node):
    [process] = [one for one in family(launcher) if one.environ().get("LASTIN_NODE") == str(node)]
    return process


def check_survivors(output, victim, survivors):
    rows = sorted(json_lines(output), key=lambda row: row["node"])
    assert rows == [{"node": node, "blames": victim} for node in survivors]


def check_store(lastin, victim, before):
    """What was saved stays, and what follows it says why it is not saved."""
    rows = lastin.json("list", "step", "--follow")
    assert rows[:len(before)] == before
    assert [row["generation"] for row in rows] == list(range(len(rows)))
    rows += lastin.json("why", "step", len(rows))
    assert rows[-1]["state"] == "pending"
    for row in rows:
        assert row["state"] == "saved" or f"node {victim} " in row["reason"], row


@every_role
@either_transport
def test_survivors_of_a_killed_node_get_an_error_that_names_it(lastin, victim):
    launcher = lastin.start("run", "-n", NODES, *FAN_IN, "--", SAMPLE_NODE, FOREVER)
    wait_for_saved(lastin, 50)
    before = lastin.json("list", "step", "--to", 49)
    sample_node(launcher, victim).kill()
    output, errors = launcher.communicate(timeout=30)
    assert launcher.returncode == 137
    assert errors.count(f"node {victim} was killed by signal 9") == NODES
    check_survivors(output, victim, [node for node in range(NODES) if node != victim])
    check_store(lastin, victim, before)


def test_a_death_whose_notices_are_lost_is_told_by_the_other_launchers(lastin):
    near, far = two_machines(lastin)
    flags = ["--key-file", lastin.key_file(), "--hosts", f"{near.address}:7000,{far.address}:7000"]
    jobs = [machine.start("run", "-n", 4, *flags, "--host-index", index, "--", SAMPLE_NODE, FOREVER)
            for index, machine in enumerate((near, far))]
    wait_for_saved(near, 1)
    drop(near, f"ip saddr {far.address} meta l4proto udp")
    sample_node(jobs[1], 3).kill()
    check_survivors(jobs[0].communicate(timeout=60)[0], 3, [0, 1])


def test_a_paused_node_0_is_named_though_it_is_in_no_barrier(lastin):
    workload = lockstep(4, FOREVER, groups={"server": [0, 0], "model": [1, 3]},
                        barriers={"step": "model"})
    [work] = workload["ops"]
    workload["ops"] = [{"name": "forcing", "on": "server", "after": work["after"]},
                       {**work, "on": "model", "after": [{"op": "forcing", "node": 0}]}]
    launcher = lastin.start("replay", lastin.workload(workload))
    wait_for_saved(lastin, 1)
    replay_node(launcher, 0).suspend()
    wait_until(lambda: missing(lastin) == {"0"})


@every_role
def test_a_failed_op_fails_the_run_everywhere(lastin, victim):
    program = [SAMPLE_NODE, 100, "throw", victim, 30]
    result = lastin.run("run", "-n", NODES, *FAN_IN, "--", *program, status=7)
    failure = f'node {victim} failed: op "work" threw: the ocean boiled'
    assert result.stderr.splitlines() == [failure] * NODES + [f"lastin: {failure}"]
    check_survivors(result.stdout, victim, range(NODES))
    check_store(lastin, victim, [])
    assert len(lastin.json("list", "step")) == 30


def test_every_op_that_failed_is_named(lastin):
    result = lastin.run("run", "-n", 4, "--", SAMPLE_NODE, 100, "throw", "odd", 30, status=7)
    failure = 'node 1 failed: op "work" threw: the ocean boiled; likewise node 3'
    assert result.stderr.splitlines() == [failure] * 4 + [f"lastin: {failure}"]
    assert failure in lastin.json("why", "step", 30)[0]["reason"]


def test_nodes_that_are_killed_together_are_all_named(lastin):
    launcher = lastin.start("run", "-n", NODES, *FAN_IN, "--", SAMPLE_NODE, FOREVER)
    wait_for_saved(lastin, 50)
    for victim in [sample_node(launcher, node) for node in (COMBINER, LEAF)]:
        victim.kill()
    failure = f"node {COMBINER} was killed by signal 9 (Killed); likewise node {LEAF}"
    lines = launcher.communicate(timeout=30)[1].splitlines()
    assert lines == [failure] * (NODES - 2) + [f"lastin: {failure}"]


def test_a_node_that_quits_with_status_zero_fails_the_run(lastin):
    result = lastin.run("run", "-n", 3, "--", SAMPLE_NODE, 100, "quit", 1, 30, status=7, timeout=30)
    check_survivors(result.stdout, 1, [0, 2])


@every_role
def test_a_node_that_stays_silent_is_dead_after_the_timeout(lastin, victim):
    workload = lastin.workload(lockstep(NODES, FOREVER))
    launcher = lastin.start("replay", workload, *FAN_IN, "--node-timeout", 4)
    wait_for_saved(lastin, 50)
    node = replay_node(launcher, victim)
    node.suspend()
    [line] = launcher.communicate(timeout=30)[1].splitlines()
    assert launcher.returncode == 1 and f"node {victim} " in line and is_gone(node)
    check_store(lastin, victim, [])


# Node 0 prints what reaches its socket: node 1's greetings, then the notice of node 1's death.
LISTENER = """
import os, socket, subprocess, sys
if os.environ["LASTIN_NODE"] == "1":
    sys.exit(subprocess.call(["timeout", "2", sys.argv[1], "1"], close_fds=False))
own = socket.socket(fileno=int(os.environ["LASTIN_SOCKET_FD"]))
while b"exited" not in (datagram := own.recv(65536)):
    print(datagram.hex())
print(datagram.hex())
"""


def datagrams_of_another_run(lastin, key_file):
    result = lastin.run("run", "-n", 2, "--profile", "off", "--key-file", key_file,
                        "--", sys.executable, "-c", LISTENER, SAMPLE_NODE, status=124)
    datagrams = [bytes.fromhex(line) for line in result.stdout.split()]
    assert len(datagrams) >= 2
    return datagrams


@either_transport
def test_datagrams_that_are_not_the_runs_own_change_nothing(lastin):
    store = start_collectors(lastin)
    real = datagrams_of_another_run(lastin, store[-1])
    real += datagrams_of_another_run(lastin, lastin.key_file("other key"))
    chance = random.Random(1)
    strays = real + [one[:size] for one in real for size in range(len(one))]
    strays += [chance.randbytes(size) for size in (1, 17, 100, 1400, 20_000, 65_507)]

    steps = 2000
    launcher = lastin.start("run", "-n", 2, *store, "--", SAMPLE_NODE, steps)
    wait_for_saved(lastin, 1, *store)
    nodes = [sample_node(launcher, node) for node in range(2)]
    addresses = {tuple(one.laddr) for node in nodes for one in node.connections("udp")}
    before = nodes[1].memory_info().rss
    with socket.socket(type=socket.SOCK_DGRAM) as stranger:
        for stray in strays * 10:
            for address in addresses:
                stranger.sendto(stray, address)
    assert SANITIZED or nodes[1].memory_info().rss - before < 4 << 20

    output, errors = launcher.communicate(timeout=120)
    assert (launcher.returncode, errors) == (0, "")
    assert [row["total"] for row in json_lines(output)] == [steps * steps] * 2
    assert saved(lastin, *store) == steps


def test_a_node_that_returns_early_fails_the_run_with_its_status(lastin):
    done = lastin.run("run", "-n", 3, "--", SAMPLE_NODE, 100, "return", 2, 20, status=9, timeout=60)
    assert 'node 2 left its program without arriving at generation 20 of "step"' in done.stderr
    assert [one["state"] for one in lastin.json("list", "step", "--to", 19)] == ["saved"] * 20
