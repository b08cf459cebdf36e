"""What profiling costs besides step time: start-up, memory, disk, and the wait for an answer."""

import argparse
import json
import subprocess
import sys
import time
from contextlib import suppress
from pathlib import Path

import psutil

from bench import product
from bench.figures import Table, median_and_range, quantile
from examples.corrin import corrin


def start_up_s(nodes: int) -> float:
    """From the command to the moment when all nodes are connected, collectors included."""
    with product.scratch() as folder:
        launched_ns = time.monotonic_ns()
        result = product.json_result(*product.barrier_loop(nodes, 10, folder / "store"))
    return float(result["started_ns"] - launched_ns) / 1e9


def node_memory_mb(launcher: int) -> list[float]:
    """Each node's resident memory, less the files that it maps, which all nodes share."""
    sizes = []
    with suppress(psutil.Error):
        for child in psutil.Process(launcher).children(recursive=True):
            if "collector" not in child.cmdline():
                memory = child.memory_info()
                sizes.append((memory.rss - memory.shared) / 1e6)
    return sizes


def memory_over_run(nodes: int, steps: int, store: Path, profile: str) -> list[list[float]]:
    """The nodes' memory a quarter of the way through corrin, and near its end."""
    samples: list[list[float]] = []
    path = product.write_workload(store.parent, corrin.workload(nodes, steps))
    product.replay(path, "--store", store, "--profile", profile,
                   meanwhile=lambda pid: samples.append(node_memory_mb(pid)))
    whole = [sample for sample in samples if len(sample) >= nodes]
    if not whole:
        raise SystemExit("the run ended before its memory was read: give more --steps")
    return [whole[len(whole) // 4], whole[len(whole) * 9 // 10]]


def replica_bytes(store: Path) -> int:
    """The largest collector's folder, by the disk blocks that it takes."""
    return max(sum(path.stat().st_blocks * 512 for path in folder.rglob("*"))
               for folder in store.iterdir() if folder.is_dir())


def trigger_to_saved_ms(nodes: int, count: int) -> list[float]:
    """Until a follower prints the generation, so a little more than the time to save it."""
    seen_ns: dict[int, int] = {}
    with product.scratch() as folder:
        store = folder / "store"
        command = product.barrier_loop(nodes, count, store, "--pause-us", 25_000, "--list-triggers")
        output = folder / "result.json"
        with product.started("sh", "-c", 'exec "$@" >"$0"', output, *command) as run:
            probe = [str(product.program("lastin")), "list", "loop", "--store", str(store)]
            while run.poll() is None and subprocess.run(probe, capture_output=True).returncode != 0:
                time.sleep(0.05)
            following_ns = time.monotonic_ns()
            for record in product.generations("loop", "--follow", "--store", store):
                if record["state"] == "saved":
                    seen_ns[record["generation"]] = time.monotonic_ns()
        triggers_ns = json.loads(output.read_text())["triggers_ns"]
    if len(seen_ns) != count:
        raise SystemExit(f"only {len(seen_ns)} of {count} generations were saved")
    return [(seen_ns[generation] - triggered_ns) / 1e6
            for generation, triggered_ns in enumerate(triggers_ns) if triggered_ns > following_ns]


def main(arguments: list[str]) -> bool:
    parser = argparse.ArgumentParser(prog="bench.costs", description=__doc__)
    parser.add_argument("--nodes", type=int, default=1000)
    parser.add_argument("--steps", type=int, default=2400)
    options = parser.parse_args(arguments)
    nodes, steps = options.nodes, options.steps

    table = Table(f"{nodes} processes, {steps} steps", "Measured")
    table.row("Start-up, s", median_and_range([start_up_s(nodes) for _ in range(3)], 2))
    with product.scratch() as folder:
        store = folder / "store"
        for profile in ("off", "on"):
            early, late = memory_over_run(nodes, steps, store, profile)
            table.row(f"A node's memory, profile {profile}, early, MB", median_and_range(early, 2))
            table.row(f"A node's memory, profile {profile}, late, MB", median_and_range(late, 2))
        table.row("A replica's bytes a generation", f"{replica_bytes(store) / steps:.0f}")
        all_saved = product.saved_count(store) == steps
    waits_ms = trigger_to_saved_ms(nodes, max(10, steps // 4))
    table.row("Trigger to saved and read, p50 and p99, ms",
              f"{quantile(waits_ms, 0.5):.0f}, {quantile(waits_ms, 0.99):.0f}")
    if not all_saved:
        print("Not valid: some generations were not saved.")
    return bool(all_saved)


if __name__ == "__main__":
    sys.exit(not main(sys.argv[1:]))
