"""What a node of a crowded host does in a step, in counts that no machine's speed changes."""

import os
import statistics
import struct
import time

import pytest

from conftest import preloading
from live_run import FOREVER, replay_node

NODES = 40  # On two cores.
OPS = 3
COUNTS = ("sleeps", "allocations", "datagrams", "bytes", "other calls")
FAN_IN = 8
LEAVES = (2, 3, 4, 5, 7, 8, 9, 10, 12, 13, 14)
# For each step, in which a leaf sends five messages, and for each second. What a busy machine makes
# late is judged and walked, so the limit on profiling's bytes is in tests/sim/traffic_test.cpp.
LIMITS = {
    "off": {"allocations": (0, 10), "datagrams": (5, 10), "bytes": (215, 300),
            "other calls": (13, 50)},
    "on": {"allocations": (12, 200), "datagrams": (6, 30), "other calls": (14, 100)},
}


def halo_workload():
    after = [[{"barrier": "step", "lag": 1}]]
    after += [[{"op": f"op{op}"}, *({"op": f"op{op}", "offset": side} for side in (7, -7))]
              for op in range(OPS - 1)]
    ops = [{"name": f"op{op}", "us": 7000, "after": after[op]} for op in range(OPS)]
    ops[-1]["arrive"] = "step"
    return {"nodes": NODES, "steps": FOREVER, "work": "sleep", "barriers": {"step": "all"},
            "ops": ops}


def counts_after(steps, files, launcher):
    """Each file's counts, and the time, once the first node has run so many steps."""
    while True:
        rows = [dict(zip(COUNTS, struct.unpack("5q", file.read_bytes()))) for file in files]
        if rows[0]["sleeps"] >= OPS * steps:
            return rows, time.monotonic()
        assert launcher.poll() is None
        time.sleep(0.05)


@pytest.mark.parametrize("profile", ["off", "on"])
def test_a_leaf_of_a_crowded_host_does_little_more_than_pass_its_mail(lastin, profile):
    cores = sorted(os.sched_getaffinity(0))[:2]
    launcher = lastin.start(
        "replay", lastin.workload(halo_workload()), "--transport", "udp", "--profile", profile,
        "--fan-in", FAN_IN, env=preloading("call_counts"),
        preexec_fn=lambda: os.sched_setaffinity(0, cores))
    files = [lastin.folder / f"{replay_node(launcher, node).pid}.counts" for node in LEAVES]
    (before, began), (after, ended) = (counts_after(steps, files, launcher)
                                       for steps in (60, 140))
    for name, (each_step, each_second) in LIMITS[profile].items():
        rest = [last[name] - first[name] - each_step * (last["sleeps"] - first["sleeps"]) / OPS
                for first, last in zip(before, after)]
        assert statistics.median(rest) <= each_second * (ended - began), (name, before, after)
    # Or the calls that are counted are no longer those that a node makes.
    assert all(row["datagrams"] >= row["sleeps"] and row["other calls"] > 0 for row in after)
