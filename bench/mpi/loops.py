"""The loops whose cost is measured on full hosts, and the jobs that run them.

A loop lies between two texts that its program prints.
"""

import argparse
import os
import subprocess
import time
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

from bench import product
from bench.mpi import full_hosts, jobs

# Sums a second, and the exchanges and work before each, for halos.c.
SHAPES = {"40": (100, "245us"), "400": (10, "245us"), "4000": (1, "240us")}
NOISY = "-noisy"
ONE_STRETCH_IN = 100


@dataclass(frozen=True)
class Loop:
    name: str
    command: list[str]
    begin: bytes
    end: bytes


def add_options(parser: argparse.ArgumentParser) -> None:
    cases = [rate + noise for rate in SHAPES for noise in ("", NOISY)]
    parser.add_argument("--ranks", type=int, default=min(24, product.CORES - 1))
    parser.add_argument("--hosts", type=int, nargs="+", default=[1])
    parser.add_argument("--cases", nargs="+", choices=cases, default=["400"],
                        help="sums a second of the model with halos")
    parser.add_argument("--seconds", type=float, default=20, help="of a case without noise")
    parser.add_argument("--begin", type=str.encode, default="loop begins")
    parser.add_argument("--end", type=str.encode, default="loop ends")
    parser.add_argument("program", nargs="*", help="in the model's place, by its absolute path")


def chosen(options: argparse.Namespace, folder: Path, stretch: float = 1) -> list[Loop]:
    """With `stretch`, the model makes that many times as many sums."""
    if options.program:
        return [Loop(Path(options.program[0]).name, options.program, options.begin, options.end)]
    model = jobs.OPENMPI.build(product.ROOT / "bench" / "mpi" / "halos.c", folder)
    loops = []
    for case in options.cases:
        rate = case.removesuffix(NOISY)
        words = [model, round(int(rate) * options.seconds * stretch), *SHAPES[rate],
                 *[ONE_STRETCH_IN] * (rate != case)]
        loops.append(Loop(case, list(map(str, words)), options.begin, options.end))
    return loops


def on_cores(cores: list[int], *command: object) -> list[str]:
    return ["taskset", "-c", full_hosts.listed(cores), *map(str, command)]


def profiler(store: Path) -> list[object]:
    return [product.program("lastin"), "mpi", "--store", store, "--"]


def run_whole(command: Sequence[object], loop: Loop, folder: Path) -> tuple[float, float]:
    """When the loop began and ended, on the monotonic clock."""
    times = []
    errors = folder / "errors"
    with errors.open("w") as stderr, subprocess.Popen(
            list(map(str, command)), cwd=folder, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE,
            stderr=stderr) as job:
        assert job.stdout
        printed = b""
        for text in loop.begin, loop.end:
            while text not in printed:
                if not (more := os.read(job.stdout.fileno(), 1 << 16)):
                    raise SystemExit(f"{loop.name} ended before it printed {text!r}:\n"
                                     + errors.read_text())
                printed = printed[-len(text):] + more
            times.append(time.monotonic())
            printed = printed.partition(text)[2]
        job.communicate()
    if job.returncode != 0:
        raise SystemExit(f"{loop.name} ended with status {job.returncode}:\n{errors.read_text()}")
    return times[0], times[1]


def saved_generations(store: Path) -> int:
    """A cost counts only if nothing was dropped to lower it."""
    run = product.json_result(product.program("lastin"), "runs", "--json", "--store", store)
    if run["state"] != "ended" or run["dropped"] or run["pending"] or not run["saved"]:
        raise SystemExit(f"not every generation was saved: {run}")
    return int(run["saved"])
