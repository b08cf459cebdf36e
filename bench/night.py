"""Simulates a night of the reference run into real collectors, then scores every record.

The simulator's time goes into cache misses, so it is given mimalloc and huge pages.
"""

import argparse
import resource
import sys
import time
from pathlib import Path

from bench import causes, product
from bench.critical_path import StepModel
from bench.product import Json
from examples.corrin import corrin

ALLOCATOR = {"LD_PRELOAD": "libmimalloc.so.2", "MIMALLOC_LARGE_OS_PAGES": "1"}
# Walks start 60 ms after a trigger, so a ring of 32 ops still holds all that they ask for.
SMALL_NODES = {"ring_ops": 32, "kept_triggers": 16}
ONE_OFF_DELAY_NS = 1_500_000  # Above the always-slow node's, and below all others.
MARGIN_NS = 500_000


def lighten(workload: Json) -> None:
    """Merges each node's three ops into one, which leaves no halo messages."""
    merged: dict[str, Json] = {}
    for op in workload["ops"]:
        whole = merged.setdefault(op["on"], {**op, "us": 0, "arrive": "step"})
        whole["us"] += op["us"]
    names = {op["name"]: merged[op["on"]]["name"] for op in workload["ops"]}
    workload["ops"] = list(merged.values())
    for delay in workload["delays"]:
        delay["op"] = names[delay["op"]]


def record(folder: Path, workload: Json, store: Path, flags: list[str]) -> None:
    began = time.monotonic()
    outcome = product.json_result(
        "env", *(f"{name}={value}" for name, value in ALLOCATOR.items()),
        product.program("lastin"), "replay", product.write_workload(folder, workload),
        "--simulate", "--json", "--store", store, *flags)
    took_s = time.monotonic() - began
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    stored = sum(file.stat().st_size for file in store.rglob("*") if file.is_file())
    steps = workload["steps"]
    print(f"{workload['nodes']} nodes, {len(workload['ops'])} ops: {outcome}\n"
          f"{took_s:.1f} s ({took_s / steps * 1e3:.2f} ms a step), "
          f"{usage.ru_utime + usage.ru_stime:.0f} s of CPU, {usage.ru_maxrss / 1024:.0f} MB at "
          f"most, {stored / 3 / steps:.0f} bytes a generation in each replica", flush=True)


def main(arguments: list[str]) -> bool:
    parser = argparse.ArgumentParser(prog="bench.night", description=__doc__)
    parser.add_argument("--nodes", type=int, default=4096)
    parser.add_argument("--steps", type=int, default=864_000)
    parser.add_argument("--graph", choices=["light", "corrin"], default="light")
    parser.add_argument("--link-us", default="100")
    parser.add_argument("--threads", default=str(product.CORES))
    parser.add_argument("--store", type=Path, help="a new folder in which to keep the records")
    options = parser.parse_args(arguments)
    workload = corrin.workload(options.nodes, options.steps)
    workload["simulation"] = SMALL_NODES
    if options.graph == "light":
        lighten(workload)
    with product.scratch() as folder:
        store = options.store or folder / "store"
        record(folder, workload, store,
               ["--link-us", options.link_us, "--threads", options.threads])
        records = product.generations("step", "--chains", "--store", store)
        score = causes.score_of(StepModel(workload, MARGIN_NS), records, ONE_OFF_DELAY_NS)
        return score.report(options.steps)


if __name__ == "__main__":
    sys.exit(not main(sys.argv[1:]))
