"""Runs every one-machine benchmark at full size. Each also runs alone: python3 -m bench.NAME."""

import sys

from bench import accuracy, barrier, causes, collectors, costs, overhead, reading, viewer
from bench.mpi import causes as mpi_causes, overhead as mpi_overhead, stops as mpi_stops

failed = []
for benchmark in (causes, accuracy, overhead, barrier, costs, collectors, reading, viewer,
                  mpi_causes, mpi_stops, mpi_overhead):
    print(f"\n## {benchmark.__name__}", flush=True)
    if not benchmark.main([]):
        failed.append(benchmark.__name__)
sys.exit(f"Wrong answers or unsound runs in: {', '.join(failed)}" if failed else 0)
