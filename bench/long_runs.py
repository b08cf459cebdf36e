"""Times the reading of steps that are worked out from facts: a solver's billion generations, and
the reference night as an MPI job."""

import argparse
import os
import shutil
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from bench.figures import Table, median_and_range
from bench.product import CORES, json_result, program, scratch

NIGHT_STEPS = 864_000
SOLVER_STEP = 374  # Generations.
RANKINGS = ("top --by step", "top --by rank", "top --by host", "top --by link", "top --by op",
            "profile")
READERS = 12


@dataclass(frozen=True)
class Answer:
    seconds: float
    cpu_seconds: float
    text: bytes


def ask(store: Path, cache: Path, question: str) -> Answer:
    start = time.perf_counter()
    with subprocess.Popen([program("lastin"), *question.split(), "--store", store],
                          env={**os.environ, "XDG_CACHE_HOME": str(cache)},
                          stdout=subprocess.PIPE) as process:
        assert process.stdout
        text = process.stdout.read()
        _, status, usage = os.wait4(process.pid, 0)
    if status != 0 or b"pending" in text:
        raise SystemExit(f"lastin {question} failed")
    return Answer(time.perf_counter() - start, usage.ru_utime + usage.ru_stime, text)


def fill(store: Path, name: str, generations: int, *flags: object) -> Path:
    if not store.exists():
        filled = json_result(program(name), "--store", store, "--summarised",
                             "--generations", generations, *flags)
        if filled["saved"] < generations:
            raise SystemExit(f"{name} saved only {filled['saved']} generations")
    return store


def report(title: str, store: Path, steps: int, cache: Path) -> bool:
    """False if an index, or a reader's company, changes an answer."""
    table = Table(f"{title}, on {CORES} cores", "Seconds", "Seconds of CPU")

    def row(name: str, answers: list[Answer]) -> list[bytes]:
        table.row(name, median_and_range([one.seconds for one in answers], 2),
                  median_and_range([one.cpu_seconds for one in answers], 2))
        return [one.text for one in answers]

    def afresh(question: str) -> Answer:
        shutil.rmtree(cache, ignore_errors=True)
        return ask(store, cache, question)

    whys = [f"why step {1 + (steps - 2) * eighth // 8}" for eighth in range(9)]
    unindexed = row("`why step N`, with no index", [afresh(why) for why in whys])
    first = row("The first `top`, which makes the index", [afresh(RANKINGS[0]) for _ in range(3)])
    for ranking in RANKINGS:
        row(f"`{ranking}`", [ask(store, cache, ranking) for _ in range(3)])
    indexed = [ask(store, cache, why).text for why in whys]
    shutil.rmtree(cache, ignore_errors=True)
    with ThreadPoolExecutor(READERS) as pool:
        together = row(f"The first `top` of {READERS} readers at once",
                       list(pool.map(lambda _: ask(store, cache, RANKINGS[0]), range(READERS))))
    return indexed == unindexed and len({*first, *together}) == 1


def main(arguments: list[str]) -> bool:
    parser = argparse.ArgumentParser(prog="bench.long_runs", description=__doc__)
    parser.add_argument("--generations", type=int, default=1_000_000_000, help="of the solver")
    parser.add_argument("--stores", type=Path, help="a folder that keeps them for the next time")
    options = parser.parse_args(arguments)
    count = options.generations
    with scratch() as folder:
        stores = options.stores or folder
        with ThreadPoolExecutor() as pool:
            solver = pool.submit(fill, stores / f"solver-{count}", "fill_solver", count,
                                 "--steps", "--rows", 8192)
            night = pool.submit(fill, stores / "night", "fill_night", NIGHT_STEPS, "--mpi-ops", 100)
        cache = folder / "cache"
        return all([
            report(f"{count:,} generations", solver.result(), count // SOLVER_STEP, cache),
            report("The reference night", night.result(), NIGHT_STEPS, cache)])


if __name__ == "__main__":
    sys.exit(not main(sys.argv[1:]))
