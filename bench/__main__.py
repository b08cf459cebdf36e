"""Runs every one-machine benchmark at full size. Each also runs alone: python3 -m bench.NAME."""

import sys

from bench import accuracy, barrier, causes, collectors, costs, overhead, reading, viewer

failed = []
for benchmark in (causes, accuracy, overhead, barrier, costs, collectors, reading, viewer):
    print(f"\n## {benchmark.__name__}", flush=True)
    if not benchmark.main([]):
        failed.append(benchmark.__name__)
sys.exit(f"Wrong answers or unsound runs in: {', '.join(failed)}" if failed else 0)
