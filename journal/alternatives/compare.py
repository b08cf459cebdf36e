"""Times variants of the runtime in turn, on workloads of several shapes.

A variant is a build folder, optionally followed by flags for `lastin replay`:

    python3 -m journal.alternatives.compare --rounds 3 --workloads sleeping spinning \
        build "build --profile off" "build --fan-in 32" ../patched/build
"""

import argparse
import json
import os
import statistics
import subprocess
import tempfile
from collections.abc import Callable
from pathlib import Path
from typing import Any

from examples.corrin import corrin

Json = dict[str, Any]
PREVIOUS_STEP = [{"barrier": "step", "lag": 1}]
CORES = len(os.sched_getaffinity(0))
FEW = min(16, CORES - 1)  # A core a node.
MANY = CORES * 1000 // 32


def back_to_back(nodes: int, steps: int) -> Json:
    return {"nodes": nodes, "steps": steps, "barriers": {"step": "all"},
            "ops": [{"name": "empty", "us": 0, "after": PREVIOUS_STEP, "arrive": "step"}]}


def relay_race(links: int) -> Json:
    """Each step is one path of `links` short ops, which goes round the nodes."""
    ops: list[Json] = [
        {"name": f"leg{i}", "on": f"n{i % FEW}", "us": 5, "jitter_us": 2,
         "after": [{"op": f"leg{i - 1}", "node": (i - 1) % FEW}] if i else PREVIOUS_STEP}
        for i in range(links)]
    ops[-1]["arrive"] = "step"
    return {"nodes": FEW, "steps": 50, "work": "spin", "ops": ops,
            "groups": {f"n{node}": [node, node] for node in range(FEW)},
            "barriers": {"step": ops[-1]["on"]}}


WORKLOADS: dict[str, Callable[[], Json]] = {
    "sleeping": lambda: corrin.workload(MANY, 160),
    "spinning": lambda: corrin.workload(FEW, 6000, 4000, "spin"),
    "race": lambda: relay_race(2000),
    "empty-few": lambda: back_to_back(FEW, 20_000),
    "empty-many": lambda: back_to_back(MANY, 600),
}


def step_us(variant: str, workload: Json) -> float:
    build, *flags = variant.split()
    with tempfile.TemporaryDirectory() as folder:
        path = Path(folder) / "workload.json"
        path.write_text(json.dumps(workload))
        command = [f"{build}/bin/lastin", "replay", str(path), "--json", "--store", f"{folder}/s"]
        result = json.loads(subprocess.check_output(command + flags, timeout=60))
    assert result["saved"] == (0 if "off" in flags else workload["steps"]), result
    return float(result["mean_step_ns"]) / 1e3


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workloads", nargs="+", choices=WORKLOADS, default=list(WORKLOADS))
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("variants", nargs="+")
    options = parser.parse_args()
    for name in options.workloads:
        times: dict[str, list[float]] = {variant: [] for variant in options.variants}
        for _ in range(options.rounds):
            for variant, seen in times.items():
                seen.append(step_us(variant, WORKLOADS[name]()))
        print(name, *(f"{statistics.median(seen):.0f} ({min(seen):.0f}-{max(seen):.0f})"
                      for seen in times.values()), sep=" | ", flush=True)


if __name__ == "__main__":
    main()
