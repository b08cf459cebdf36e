"""What all of lastin costs a program's loop, with no core to spare.

Two jobs take turns on the same cores, between two lines that they print (turns.between_marks).
Against a plain job stand a profiled one, a second plain one, and one with a planted slowdown.
The figures count only if the control reads 0 and the planted slowdown is found.
"""

import argparse
import os
import shlex
import statistics
import sys

from bench import product
from bench.figures import Table, median_and_range
from bench.mpi import jobs, turns
from bench.mpi.applications import Application
from bench.mpi.overhead import PLAIN, Bench

MARKS = b"loop begins", b"loop ends"


def percent_slower(bench: Bench, programs: dict[str, Application], arm: str, first: bool) -> float:
    pair = [arm, "plain"] if first else ["plain", arm]
    seconds = dict(zip(pair, turns.between_marks(
        {bench.fresh_folder(one): bench.command(one, programs[one]) for one in pair}, *MARKS)))
    if arm == "lastin":
        saved, unsaved = bench.generations()
        if unsaved or not saved:
            raise SystemExit(f"{saved} generations were saved, and {unsaved} not")
    return 100 * (seconds[arm] / seconds["plain"] - 1)


def main(arguments: list[str]) -> bool:
    parser = argparse.ArgumentParser(prog="bench.mpi.slowdown", description=__doc__)
    parser.add_argument("--pairs", type=int, default=8)
    parser.add_argument("--sums", type=int, default=1_200)
    parser.add_argument("--exchanges", type=int, default=10, help="before each sum")
    parser.add_argument("--cells", type=int, default=150_000, help="before each exchange")
    parser.add_argument("--planted", type=float, default=5, help="percent more sums")
    options = parser.parse_args(arguments)
    *cores, own_core = sorted(os.sched_getaffinity(0))
    more_sums = round(options.sums * options.planted / 100)
    if not cores or options.pairs < 2 or more_sums < 1:
        parser.error("it needs two cores, two pairs, and at least one planted sum")
    os.sched_setaffinity(0, [own_core])

    ours = f"{shlex.quote(str(product.program('lastin')))} mpi --store out -- {PLAIN}"
    truths = {"control": 0, "planted": 100 * more_sums / options.sums}
    sound = True
    with product.scratch() as folder:
        bench = Bench(folder, cores, {"lastin": ours, **dict.fromkeys(["plain", *truths], PLAIN)})
        model = jobs.OPENMPI.build(product.ROOT / "bench" / "mpi" / "halos.c", folder)
        programs = {
            arm: Application("halos", [model, options.sums + more_sums * (arm == "planted"),
                                       options.exchanges, options.cells], None, "")
            for arm in bench.arms}
        table = Table("Job", "Slowdown, %", "Standard error", "Median and range")
        for arm in *truths, "lastin":
            costs = [percent_slower(bench, programs, arm, pair % 2 == 1)
                     for pair in range(options.pairs)]
            mean, error = statistics.mean(costs), statistics.stdev(costs) / len(costs) ** 0.5
            table.row(arm, f"{mean:.2f}", f"{error:.2f}", median_and_range(costs))
            sound = sound and abs(mean - truths.get(arm, mean)) < truths["planted"] / 4
    if not sound:
        print("The control or the planted slowdown is off. Use more pairs, or a calmer machine.")
    return sound


if __name__ == "__main__":
    sys.exit(not main(sys.argv[1:]))
