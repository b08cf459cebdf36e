"""Histories from the two simulators. `python3 -m tests.history.simulated FIRST COUNT` judges
that many of the store simulator's seeds."""

import json
import subprocess
import sys
import tempfile
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from . import check, check_readers, check_records, recorders
from .events import BUILD, Log, load
from .readers import Readers

# The store's simulator has no application, and gives its faults only in words.
STORE_CHECKS = [check_records.record_is_what_was_sent, check_records.final_never_changes,
                check_readers.final_is_never_lost]


def translate(event):
    if event["event"] == "triggered":
        yield {**event, "event": "sent"}
    elif event["event"] == "final":
        yield event
    elif event["event"] == "read" and "generation" in event:
        fields = ("generation", "state", "duration_ns", "reason")
        yield {
            **event, "how": "why", "status": 0, "began": event["began_ns"], "ended": event["ns"],
            "first": event["generation"], "last": event["generation"],
            "out": json.dumps({field: event[field] for field in fields if field in event}),
        }


def judge_store_seed(seed):
    with tempfile.TemporaryDirectory() as folder:
        subprocess.run([BUILD / "bin/store_sim", "--first", str(seed), "--history",
                        Path(folder, "seed.jsonl")], capture_output=True)
        return check.judge((new for old in load(folder) for new in translate(old)), STORE_CHECKS)


def record_replay(folder, seed, steps):
    """Near-ties on 64 simulated nodes with a bad network, read meanwhile from a --store folder."""
    log, store = Log(folder), ["--store", f"{folder}/store"]
    workload = {
        "nodes": 64, "steps": steps, "seed": seed, "barriers": {"step": "all"},
        "clocks": {"offset_us": 5000, "drift_ppm": 400},
        "ops": [
            {"name": "advect", "us": 2000, "jitter_us": 100,
             "after": [{"barrier": "step", "lag": 1}]},
            {"name": "halo", "us": 300, "jitter_us": 5, "arrive": "step",
             "after": [{"op": "advect"}, {"op": "advect", "offset": 1}]},
        ],
        "simulation": {
            "links": {"uneven_us": 20, "jitter_us": 5, "loss_percent": 0.1, "reorder_percent": 1,
                      "reorder_us": 300},
            "clocks": {"wander_ppm_s": 1, "wall_step_us": 1000000},
            "pauses": {"up_to_us": 3000, "every_us": 2000000},
            "faults": [{"kind": kind, "node": node, "at_us": 300000 * (turn + 1), "us": 30000000}
                       for turn, (kind, node) in enumerate([("pause", 0), ("cut", 33)])],
        },
    }
    barriers = [("simulated", "step")]
    recorders.replay(log, store, "first", {**workload, "steps": 10}, simulate=True)
    readers = Readers(log, store, barriers, pause_s=0.1)
    recorders.replay(log, store, "simulated", workload, simulate=True)
    readers.stop()
    recorders.audit(log, store, barriers + [("first", "step")])


def judge_seeds(judge_seed, first, count):
    """Prints the sum of their verdicts, and returns whether any check failed."""
    totals = defaultdict(lambda: (0, []))
    with ProcessPoolExecutor(8) as pool:
        seeds = range(first, first + count)
        for number, verdicts in zip(seeds, pool.map(judge_seed, seeds)):
            for name, (cases, violations) in verdicts.items():
                named = [f"seed {number}: {violation}" for violation in violations]
                totals[name] = totals[name][0] + cases, totals[name][1] + named
    print(check.report(totals), end="")
    return bool(check.failed(totals))


if __name__ == "__main__":
    sys.exit(judge_seeds(judge_store_seed, *map(int, sys.argv[1:3])))
