"""For how much of a loop's time lastin keeps some rank from its core. It needs root and perf.

On full cores that is nearly the slowdown, less what lastin does on the ranks' own threads and to
their caches. It comes from the kernel's record of context switches, so one run of a few seconds
shows a tenth of a percent, even on a busy machine.
"""

import argparse
import itertools
import sys

from bench import product
from bench.figures import Table
from bench.mpi import footprint, full_hosts, loops

FIRST_S = 0.5


def main(arguments: list[str]) -> None:
    parser = argparse.ArgumentParser(prog="bench.mpi.held", description=__doc__)
    loops.add_options(parser)
    options = parser.parse_args(arguments)
    cores = full_hosts.take_cores(options.ranks)

    table = Table("Loop", "Hosts", "Generations/s", "Held, %", "Holds/s", "Longest, ms",
                  f"In the first {FIRST_S} s, ms", "Threads' CPU time, % of one core")
    with product.scratch() as scratch:
        for loop, hosts in itertools.product(loops.chosen(options, scratch), options.hosts):
            store, trace = scratch / f"{loop.name}-{hosts}", scratch / "trace"
            with full_hosts.launcher(cores, hosts) as launcher:
                job = loops.on_cores(cores, *loops.profiler(store), *launcher, *loop.command)
                began_s, ended_s = loops.run_whole(
                    [*footprint.tracer(full_hosts.listed(cores), trace), *job], loop, scratch)
            switches = footprint.read_switches(trace)
            first = footprint.core_time(switches, began_s, FIRST_S)
            steady_s = ended_s - began_s - FIRST_S
            steady = footprint.core_time(switches, began_s + FIRST_S, steady_s)
            table.row(loop.name, hosts,
                      f"{loops.saved_generations(store) / (ended_s - began_s):,.0f}",
                      f"{100 * steady.any_core:.2f}", f"{len(steady.holds_s) / steady_s:.0f}",
                      f"{1e3 * max(steady.holds_s):.1f}", f"{1e3 * FIRST_S * first.any_core:.0f}",
                      ", ".join(f"{name} {100 * share:.2f}"
                                for name, share in steady.by_thread.items()))


if __name__ == "__main__":
    main(sys.argv[1:])
