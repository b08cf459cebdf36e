"""Stops each rank of a balanced program in turn, or gives it a rival for its core, on a full node.
Judges each step in which one rank alone lost 1 ms or more, by the program's own clocks."""

import argparse
import itertools
import sys
from collections import Counter, defaultdict
from collections.abc import Sequence
from pathlib import Path

from bench import product
from bench.figures import Table
from bench.mpi import jobs, own_clock


def stalled_steps(steps: list[own_clock.Step], work_us: int) -> list[tuple[own_clock.Step, int]]:
    found = ((step, step.stalled(1_000 * work_us)) for step in steps)
    return [(step, rank) for step, rank in found if rank is not None]


def shares_by_kind(folder: Path, steps: Sequence[own_clock.Step] = (),
                   work_us: int = 0) -> dict[str, float]:
    """How much of the run in that folder's store is put on each kind of cause. An op's share leaves
    out the machine's stalls in `steps`, which lastin cannot tell from the op."""
    first, *records = product.generations("world", "--store", folder / "lastin-data")
    length_ns = records[-1]["triggered_ns"] - first["triggered_ns"]
    shares: dict[str, float] = defaultdict(float)
    step_of = {step.record["generation"]: step for step in steps}
    for record in records:
        for cause in record["causes"]:
            excess_ns = cause["excess_ns"]
            if cause["kind"] == "op" and (step := step_of.get(record["generation"])):
                excess_ns -= min(excess_ns, step.machine_ns(cause["node"], 1_000 * work_us))
            shares[cause["kind"]] += excess_ns / length_ns
    return shares


def main(arguments: list[str]) -> bool:
    parser = argparse.ArgumentParser(prog="bench.mpi.stalls", description=__doc__)
    parser.add_argument("--ranks", type=int, default=min(8, product.CORES))
    parser.add_argument("--stalls", type=int, default=48, help="in each job")
    parser.add_argument("--transport", action="append", choices=("auto", "udp"))
    options = parser.parse_args(arguments)

    table = Table("Transport", "Stall", "Step, us", "Judged", *own_clock.VERDICTS,
                  "As `profiler`", "Run put on ops")
    sound = True
    for transport, (how, stall_us), work_us in itertools.product(
            options.transport or ("auto", "udp"),
            (("stop", 1_200), ("stop", 10_000), ("hog", 3_000), ("none", 0)), (20, 2_000)):
        with product.scratch() as folder:
            program = jobs.OPENMPI.build(jobs.PROGRAMS / "stalls.c", folder)
            steps = stalled_steps(own_clock.run(
                jobs.OPENMPI, options.ranks, transport, folder, program, how, work_us, stall_us,
                options.stalls), work_us)
            share = shares_by_kind(folder)["op"]
        counts = Counter(step.verdict(rank) for step, rank in steps)
        for step, rank in steps:
            if step.verdict(rank) != own_clock.RIGHT:
                print(step.verdict(rank), how, options.ranks, transport, step, file=sys.stderr)
        ours = sum(step.cause["kind"] == "profiler" for step, _ in steps)
        table.row(transport, f"{how} {stall_us / 1e3:g} ms" if stall_us else how, work_us,
                  len(steps), *(counts[one] for one in own_clock.VERDICTS), ours, f"{share:.2%}")
        sound &= counts[own_clock.RIGHT] >= 0.99 * len(steps) and (stall_us > 0 or share < 0.01)
    return sound


if __name__ == "__main__":
    sys.exit(not main(sys.argv[1:]))
