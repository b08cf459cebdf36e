"""Times each reading command, as a whole process, on synthetic nights of several lengths."""

import argparse
import os
import statistics
import subprocess
import sys
import time
from dataclasses import dataclass
from pathlib import Path

from bench.figures import Table
from bench.product import json_result, program, scratch

# MIDDLE stands for a generation in the middle of the run, and WINDOW for a range that ends there.
QUESTIONS = (
    "runs", "barriers", "why step MIDDLE", "top --by step", "top --by step --limit 1000",
    "top --by node", "top --by node --limit 1000", "top --by host", "top --by op",
    "top --node 2047", "top --kind relay", "compare night night",
    "export step --format perfetto WINDOW")
STREAMS = ("list step", "list step --json", "list step --json --chains", "export step --format csv")
STREAMED = 864_000


@dataclass(frozen=True)
class Cost:
    seconds: float
    read_kb: float


def measure(store: Path, words: list[str]) -> Cost:
    start = time.perf_counter()
    with subprocess.Popen([program("lastin"), *words, "--store", store],
                          stdout=subprocess.DEVNULL) as process:
        _, status, usage = os.wait4(process.pid, 0)
    if status != 0:
        raise SystemExit(f"lastin {' '.join(words)} failed")
    return Cost(time.perf_counter() - start, usage.ru_inblock / 2)


def evict(store: Path) -> None:
    for path in filter(Path.is_file, store.rglob("*")):
        with path.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def column(store: Path, generations: int, repeats: int) -> dict[str, str]:
    def seconds(command: str) -> float:
        middle = generations // 2
        words = command.replace("MIDDLE", str(middle)).replace(
            "WINDOW", f"--from {max(0, middle - 999)} --to {middle}").split()
        return statistics.median(measure(store, words).seconds for _ in range(repeats))

    cells = {f"`{command}`": f"{seconds(command) * 1e3:,.0f} ms" for command in QUESTIONS}
    count = min(generations, STREAMED)
    for command in STREAMS:
        cells[f"`{command}`"] = f"{count / seconds(f'{command} --to {count - 1}'):,.0f}/s"
    evict(store)
    cold = measure(store, ["why", "step", str(generations // 3)])
    cells["`why`, cold"] = f"{cold.seconds * 1e3:,.0f} ms, {cold.read_kb:,.0f} kB read"
    stored = sum(path.stat().st_blocks * 512 for path in store.rglob("*"))
    cells["On a replica's disk"] = f"{stored / 3 / generations:,.0f} bytes a generation"
    return cells


def main(arguments: list[str]) -> bool:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--generations", type=int, nargs="+", default=[2400, 864_000, 8_640_000])
    parser.add_argument("--repeats", type=int, default=5)
    parser.add_argument("--even", action="store_true",
                        help="put a delay into every step, on any of the 4,096 nodes")
    options = parser.parse_args(arguments)
    columns = []
    for generations in options.generations:
        with scratch() as store:
            filled = json_result(program("fill_night"), "--store", store, "--generations",
                                 generations, *(["--even", "--delayed-share", 1] * options.even))
            if filled["saved"] != generations:
                return False
            columns.append(column(store, generations, options.repeats))
    table = Table("Generations", *(f"{count:,}" for count in options.generations))
    for name in columns[0]:
        table.row(name, *(cells[name] for cells in columns))
    return True


if __name__ == "__main__":
    sys.exit(0 if main(sys.argv[1:]) else 1)
