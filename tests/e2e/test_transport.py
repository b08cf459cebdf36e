"""What the processes of one host share, and what they do when they cannot."""

import mmap
import os
import random
import time
from pathlib import Path

import pytest

from conftest import BUILD
from live_run import (FOREVER, RETURN_NS, SAMPLE_NODE, check_totals, lockstep, replay_node, saved,
                      wait_for_saved)

STEPS = 60


def bracketed(lastin):
    """For each node that was ready last, whether its time had to be moved to the root's clock."""
    rows = lastin.json("list", "step")
    assert [row["state"] for row in rows] == ["saved"] * STEPS
    return {(row["ready_last"][0], row["error_ns"] > RETURN_NS) for row in rows[10:]}


@pytest.mark.parametrize("flags, more, expected", [
    ([], {}, False), (["--transport", "udp"], {}, True), ([], {"clocks": {"offset_us": 50}}, True)])
def test_only_one_clock_is_compared_directly(lastin, flags, more, expected):
    late = [{"op": "work", "node": 3, "step": [0, STEPS - 1], "us": 20_000}]
    lastin.run("replay", lastin.workload(lockstep(4, STEPS, delays=late, **more)), *flags)
    assert {moved for node, moved in bracketed(lastin) if node != 0} == {expected}


@pytest.mark.parametrize("transport", ["auto", "udp"])
def test_the_variable_reaches_a_runtime_on_the_c_api(lastin, transport):
    lastin.run("run", "-n", 3, "--", BUILD / "bin" / "threads_example", STEPS, "mix", 2, 50, 400,
               env={**os.environ, "LASTIN_TRANSPORT": transport})
    assert {moved for node, moved in bracketed(lastin) if node != 0} == {transport == "udp"}


def test_a_node_in_another_time_namespace_is_bracketed(lastin):
    """Its clock is an hour ahead, so that compared directly it would be last by an hour."""
    wrapper = ('[ $LASTIN_NODE = 1 ] || exec "$@"; '
               'exec unshare --map-root-user --time --monotonic 3600 --fork "$@"')
    result = lastin.run("run", "-n", 3, "--", "sh", "-c", wrapper, "sh", SAMPLE_NODE, STEPS)
    check_totals(result.stdout, 3, STEPS)
    assert bracketed(lastin) <= {(0, False), (1, True), (2, False)}
    assert all((row["margin_ns"] or 0) < 60e9 for row in lastin.json("list", "step"))


def inboxes(node):
    """The names of those that a node has mapped: its own, and its peers'."""
    lines = Path(f"/proc/{node.pid}/maps").read_text().splitlines()
    return {line.split()[5] for line in lines if "lastin-inbox" in line}


@pytest.mark.parametrize("flags, more, count", [
    ([], {}, 2), (["--transport", "udp"], {}, 0), ([], {"clocks": {"offset_us": 50}}, 0)])
def test_memory_is_shared_only_with_one_clock(lastin, flags, more, count):
    launcher = lastin.start("replay", lastin.workload(lockstep(2, FOREVER, **more)), *flags)
    wait_for_saved(lastin, 10)
    first, second = (inboxes(replay_node(launcher, node)) for node in range(2))
    assert first == second and len(first) == count


def test_scribbles_on_the_shared_memory_cost_only_time(lastin):
    launcher = lastin.start("replay", lastin.workload(lockstep(2, FOREVER, us=50)))
    wait_for_saved(lastin, 10)
    memories = []
    for node in range(2):
        [own] = [file for file in Path(f"/proc/{replay_node(launcher, node).pid}/fd").iterdir()
                 if "lastin-inbox" in os.path.realpath(file)]
        with own.open("r+b") as file:
            memories.append(mmap.mmap(file.fileno(), 0))
    # The signals and the one ring that is in use.
    used = 8256
    assert all(any(memory[64:used]) for memory in memories)
    chance = random.Random(1)
    for _ in range(1000):
        start = chance.randrange(chance.choice([8, 136, used]))
        size = chance.choice([1, 8, 200, used])
        junk = chance.choice([bytes(size), b"\xff" * size, chance.randbytes(size)])
        chance.choice(memories)[start:start + size] = junk
        time.sleep(0.002)

    before = saved(lastin)
    wait_for_saved(lastin, before + 2000)
    assert launcher.poll() is None
    rows = lastin.json("list", "step", "--to", before + 1999)
    assert all(row["state"] == "saved" and 0 < row["duration_ns"] < 10e9 for row in rows)


def test_an_unknown_transport_is_refused(lastin):
    assert "auto or udp" in lastin.refused("run", "--transport", "tcp", "-n", 1, "--", "true")
    assert "LASTIN_TRANSPORT" in lastin.refused(
        "mpi", "--", "true", env={**os.environ, "LASTIN_TRANSPORT": "tcp"})
