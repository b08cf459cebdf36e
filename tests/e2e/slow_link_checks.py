"""How often the slow host is named on real processes. It is a benchmark, and no part of the gate.

    LASTIN_LINK_JOBS=200 python3 -m pytest -s tests/e2e/slow_link_checks.py

A third of the jobs have no slow link. A host is named if it leads `top --by host`, and is at fault
in the first row of `top --by link`.
"""

import os
import random
from collections import Counter

from bench.figures import Table
from bench.mpi.jobs import OPENMPI
from mpi_programs import build, sanitizer_options  # noqa: F401
from site_hosts import Hosts
from slow_links import NAMES, run_ring

STEPS = 90
HEALTHY_STEP_NS = 5_600_000
FAULTS = ["rate", "queue", "large", "rate", "queue", "late", "rate", "queue", "none"]
OUTCOMES = ("Right", "Missed", "Wrong")


def outcome(lastin, slow_host, lost_ns):
    links = lastin.json("top", "--by", "link")
    if slow_host is None:
        return "Wrong" if links else "Right"
    if any(row["host"] not in (slow_host, None) and row["lost_ns"] > lost_ns / 10 for row in links):
        return "Wrong"
    leads = [row["host"] for row in lastin.json("top", "--by", "host")][:1] == [slow_host]
    return "Right" if leads and links and links[0]["host"] == slow_host else "Missed"


def test_the_slow_host_is_named(lastin, build):
    hosts = Hosts(lastin, NAMES)
    counts = Counter()
    for seed in range(int(os.environ.get("LASTIN_LINK_JOBS", 200))):
        draw = random.Random(seed)
        fault, rank = FAULTS[seed % len(FAULTS)], draw.randrange(len(NAMES))
        first, last = draw.choice([(1, STEPS), (41, 80)])
        words = (draw.choice(["sendrecv", "waitall", "send"]), draw.choice([24_000, 100_000]),
                 STEPS, fault, rank, first, last)
        steps_ns = run_ring(hosts, build(OPENMPI, "slow_link.c"), *words)
        lost_ns = sum(one - HEALTHY_STEP_NS for one in steps_ns[first - 1:last])
        found = outcome(lastin, NAMES[rank] if fault in ("rate", "queue") else None, lost_ns)
        counts[fault, found] += 1
        if found != "Right":
            print(found, seed, *words, f"lost {lost_ns / 1e6:.0f} ms")
            for by in "link", "host":
                print(lastin.run("top", "--by", by).stdout, end="")
    table = Table("Fault", *OUTCOMES)
    for fault in dict.fromkeys(FAULTS):
        table.row(fault, *(counts[fault, one] for one in OUTCOMES))
    right, missed = (counts["rate", one] + counts["queue", one] for one in OUTCOMES[:2])
    assert not any(counts[fault, "Wrong"] for fault in FAULTS)
    assert 99 * missed <= right
