"""Goes through every MPI call that can wait, with a 5 ms delay on each rank in turn, on a full
node. Every delay counts. "Passed on" counts those in which another rank came last, and "Calm"
those in which no rank lost its core for 1 ms."""

import argparse
import itertools
import sys
from collections import Counter

from bench import product
from bench.figures import Table
from bench.mpi import jobs, own_clock


def main(arguments: list[str]) -> bool:
    parser = argparse.ArgumentParser(prog="bench.mpi.waits", description=__doc__)
    parser.add_argument("--ranks", type=int, action="append", help="default 4 and 8")
    parser.add_argument("--rounds", type=int, default=1)
    parser.add_argument("--library", action="append", choices=[x.name for x in jobs.INSTALLED])
    parser.add_argument("--transport", action="append", choices=("auto", "udp"))
    parser.add_argument("--rows", default="*", help="a shell pattern for family/name")
    options = parser.parse_args(arguments)

    counts: dict[str, Counter[str]] = {}
    for library, ranks, transport in itertools.product(
            [one for one in jobs.INSTALLED if one.name in (options.library or [one.name])],
            options.ranks or [n for n in (4, 8) if n <= product.CORES] or [2],
            options.transport or ("auto", "udp")):
        with product.scratch() as folder:
            program = library.build(jobs.PROGRAMS / "waits.c", folder)
            steps = own_clock.run(library, ranks, transport, folder, program, options.rounds,
                                  options.rows)
        for step in (one for one in steps if one.delayed >= 0):
            verdict = step.verdict(step.delayed)
            for row in (step.label.split("/")[0], f"{library.name}, {ranks} ranks, {transport}"):
                counts.setdefault(row, Counter()).update(
                    ["Delays", verdict, *["Passed on"] * (step.last != step.delayed),
                     *["Calm", f"Calm and {verdict.lower()}"] * step.calm])
            if verdict in (own_clock.UNKNOWN, own_clock.WRONG):
                print(verdict, library.name, ranks, transport, step, file=sys.stderr)

    columns = ("Delays", "Passed on", *own_clock.VERDICTS, "Calm", "Calm and right")
    table = Table("Calls, or job", *columns)
    for row in sorted(counts, key=lambda name: "," in name):
        table.row(row, *(counts[row][column] for column in columns))
    return all(one[own_clock.WRONG] == 0 and 100 * one[own_clock.UNKNOWN] <= one["Delays"]
               for one in counts.values())


if __name__ == "__main__":
    sys.exit(not main(sys.argv[1:]))
