"""Runs every one-machine benchmark at full size. Each also runs alone, by the command it prints."""

import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

from bench import product
from examples.corrin import corrin

MODULES = ["causes", "indirect", "accuracy", "overhead", "barrier", "costs", "reading", "viewer",
           "slow_clients", "collectors", "mpi.causes", "mpi.waits", "mpi.stalls", "mpi.stops",
           "mpi.gains", "mpi.hangs", "mpi.overhead", "phases"]


def module(name: str, *flags: object) -> list[object]:
    return [sys.executable, "-m", f"bench.{name}", *flags]


def corrin_file(folder: Path, nodes: int) -> Path:
    workload = product.write_workload(folder, corrin.workload(nodes, 120))
    return workload.rename(folder / f"c{nodes}.json")


def commands(folder: Path) -> Iterator[list[object]]:
    yield from map(module, MODULES)
    full_hosts = ["--hosts", 1, 12, "--cases", 40, 400, 4000, "400-noisy"]
    yield module("mpi.held", *full_hosts)
    yield module("mpi.slowdown", "--whole", *full_hosts)
    yield [product.program("op_cost"), "--benchmark_repetitions=3"]
    yield [product.program("fill_night"), "--store", folder / "night", "--generations", 864_000]
    yield [product.program("store_sim"), "--seeds", 10_000]
    yield [product.program("sim_sweep"), "--seeds", 600]
    yield [product.program("sim_rules")]
    yield [product.program("sim_scale"), *(corrin_file(folder, 16**n) for n in range(1, 5))]
    yield module("night", "--steps", 1200, "--graph", "corrin")
    yield module("night")


def main() -> None:
    failed = []
    with product.scratch() as folder:
        for command in commands(folder):
            words = [str(word) for word in command]
            print("\n##", *words, flush=True)
            if subprocess.run(words, cwd=product.ROOT).returncode != 0:
                failed.append(" ".join(words))
    if failed:
        sys.exit("\n".join(["Wrong answers or unsound runs in:", *failed]))


if __name__ == "__main__":
    main()
