"""What lastin costs a StarPU-MPI program, on an idle machine with eight cores or more:

    taskset -c 0-7 python3 -m bench.mpi.starpu_cost

Runs without and with lastin take turns. The stencil is starpu_ring.c on two ranks, each with three
workers and an MPI thread, all of which spin. Its gaps show where a step has grown.
"""

import argparse
import os
import statistics
import subprocess
import tempfile
from pathlib import Path

from bench.mpi import jobs, starpu
from bench.product import BUILD, ROOT

UNIT_US = 300
WARM_STEPS = 200


def times_of_steps(folder: Path) -> str:
    """In microseconds."""
    witness = starpu.Witness(folder)
    steps = range(WARM_STEPS, max(witness.runs))

    def first(step: int, rank: int, name: str) -> tuple[int, int]:
        return min((began, ended) for *who, began, ended in witness.runs[step]
                   if who == [rank, name])

    def gap(before: tuple[int, str], after: tuple[int, str], steps_on: int = 0) -> float:
        return statistics.median(first(step + steps_on, *after)[0] - first(step, *before)[1]
                                 for step in steps)

    lengths = [first(step + 1, 0, "main")[0] - first(step, 0, "main")[0] for step in steps]
    submission = statistics.median(first(step, 0, "advance")[0] - first(step, 0, "main")[0]
                                   for step in steps)
    return (f"step mean {statistics.mean(lengths):.0f} median {statistics.median(lengths):.0f}; "
            f"start {submission:.0f} transfer {gap((1, 'edge'), (0, 'relax')):.0f} "
            f"handover {gap((0, 'relax'), (0, 'residual')):.0f} "
            f"barrier {gap((0, 'residual'), (0, 'main'), 1):.0f}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--pairs", type=int, default=3)
    parser.add_argument("--steps", type=int, default=1000)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as temporary:
        folder = Path(temporary)
        ring = starpu.build(jobs.OPENMPI, jobs.PROGRAMS / "starpu_ring.c", folder)
        empty = starpu.build(jobs.OPENMPI, ROOT / "bench" / "mpi" / "starpu_task_cost.c", folder)

        def run(*command: object) -> str:
            return subprocess.run(
                list(map(str, command)), cwd=folder, text=True, check=True, capture_output=True,
                env={**os.environ, **starpu.SETTINGS, "STARPU_HOME": temporary}).stdout

        mpirun = [*jobs.OPENMPI.launcher(), "-n"]
        lastin = [str(BUILD / "bin" / "lastin"), "mpi", "--"]
        prefixes: dict[str, list[str]] = {"alone ": [], "lastin": lastin}
        for _ in range(options.pairs):
            for name, prefix in prefixes.items():
                run(*prefix, *mpirun, 2, ring, "barrier", options.steps, UNIT_US, 0, "spin")
                print(name, times_of_steps(folder), "|", run(*prefix, *mpirun, 1, empty), end="")


if __name__ == "__main__":
    main()
