"""Whether a rank's lost core is put on lastin just when lastin had it, by the kernel's record of
context switches. Runs the program of bench.mpi.stalls. It needs what bench.mpi.footprint does, and
no other job's lastin on its cores."""

import argparse
import itertools
import sys
from collections import Counter, defaultdict
from pathlib import Path

from bench import product
from bench.figures import Table
from bench.mpi import footprint, jobs, own_clock, stalls

Counts = Counter[tuple[str, bool]]


def own_holds(trace: Path) -> dict[int, list[footprint.Hold]]:
    """By core."""
    holds = defaultdict(list)
    entered: dict[str, float] = {}
    for name, core, at, inward in footprint.read_switches(trace):
        if inward:
            entered[core] = at
        elif name.startswith("lastin"):
            holds[int(core)].append(footprint.Hold(entered.get(core, at), at))
    return holds


def held_ns(holds: list[footprint.Hold], step: own_clock.Step) -> float:
    begin_s, end_s = (step.end_ns - step.length_ns) / 1e9, step.end_ns / 1e9
    return 1e9 * sum(max(0, min(hold.end_s, end_s) - max(hold.begin_s, begin_s)) for hold in holds)


def judge(ranks: int, transport: str, how: str, work_us: int, hogs: int) -> Counts:
    """Counts stalled steps by who had two thirds of the loss, and by whether lastin is blamed."""
    cores = own_clock.cores_for(ranks)
    with product.scratch() as folder:
        program = jobs.OPENMPI.build(jobs.PROGRAMS / "stalls.c", folder)
        tracer = footprint.tracer(",".join(map(str, cores)), folder / "trace")
        steps = own_clock.run(jobs.OPENMPI, ranks, transport, folder, program, how, work_us, 3_000,
                              hogs, tracer=tracer)
        holds = own_holds(folder / "trace")
    counts: Counts = Counter()
    for step, rank in stalls.stalled_steps(steps, work_us):
        share = held_ns(holds[cores[rank]], step) / step.lost_ns[rank]
        taker = "lastin" if share > 2 / 3 else "another" if share < 1 / 3 else "both"
        blamed = (step.record["cause"] or {}).get("kind") == "profiler"
        counts[taker, blamed] += 1
        if taker == ("another" if blamed else "lastin"):
            print(taker, how, transport, step, file=sys.stderr)
    return counts


def main(arguments: list[str]) -> bool:
    parser = argparse.ArgumentParser(prog="bench.mpi.own_time", description=__doc__)
    parser.add_argument("--ranks", type=int, default=min(8, product.CORES))
    parser.add_argument("--hogs", type=int, default=160, help="in each job")
    parser.add_argument("--jobs", type=int, default=3, help="with hogs, and as many without")
    options = parser.parse_args(arguments)

    table = Table("Transport", "Step, us", "Another's stalls", "As `profiler`",
                  "lastin's stalls", "Not as `profiler`")
    total: Counts = Counter()
    for transport, work_us in itertools.product(("auto", "udp"), (20, 2_000)):
        counts: Counts = Counter()
        for how in ("hog", "none") * options.jobs:
            counts += judge(options.ranks, transport, how, work_us, options.hogs)
        table.row(transport, work_us,
                  counts["another", True] + counts["another", False], counts["another", True],
                  counts["lastin", True] + counts["lastin", False], counts["lastin", False])
        total += counts
    return total["another", True] + total["lastin", False] <= 0.01 * total.total()


if __name__ == "__main__":
    sys.exit(not main(sys.argv[1:]))
