"""Runs Debian's LAMMPS and HPCC unmodified, and stops a random rank for 50 ms now and then.

A stop is named if a generation that it falls in has that rank as its cause, with at least half the
stop as excess. Whether it fell inside MPI is told by where the stopped thread's code lies.
"""

import argparse
import contextlib
import random
import re
import subprocess
import sys
import time
from dataclasses import dataclass
from pathlib import Path

import psutil

from bench import product
from bench.figures import Table
from bench.mpi import applications, jobs
from bench.mpi.applications import Application

STOP_S = 0.05


@dataclass(frozen=True)
class Stop:
    rank: int
    unix_ns: int
    inside: bool


def in_mpi(process: psutil.Process) -> bool:
    address = int(Path(f"/proc/{process.pid}/syscall").read_text().split()[-1], 16)
    for line in Path(f"/proc/{process.pid}/maps").read_text().splitlines():
        low, high = (int(word, 16) for word in line.split()[0].split("-"))
        if low <= address < high:
            return bool(re.search(r"libmpi|libopen-pal|/mca_", line))
    return False


def stop_ranks(job: "subprocess.Popen[str]", name: str, gap_s: float) -> list[Stop]:
    stops = []
    while job.poll() is None:
        time.sleep(gap_s * random.uniform(0.5, 1.5))
        with contextlib.suppress(psutil.Error, IndexError, KeyError, OSError, ValueError):
            # Only once it has a thread of lastin's has a rank left MPI_Init.
            process = random.choice([
                child for child in psutil.Process(job.pid).children(recursive=True)
                if child.name() == name and any(
                    path.read_text() == "lastin\n"
                    for path in Path(f"/proc/{child.pid}/task").glob("*/comm"))])
            rank = int(process.environ()["OMPI_COMM_WORLD_RANK"])
            began = time.time_ns()
            process.suspend()
            try:
                time.sleep(STOP_S)
                inside = in_mpi(process)
            finally:
                process.resume()
            stops.append(Stop(rank, began, inside))
    return stops


def blamed(stop: Stop, blames: list[tuple[int, int, int]]) -> set[int]:
    """The run's start is noted a little before its clock starts."""
    return {rank for rank, begin, end in blames if begin - STOP_S * 1e9 <= stop.unix_ns <= end}


def measure(application: Application, ranks: int, gap_s: float, folder: Path, table: Table) -> bool:
    command = [str(word) for word in
               (*jobs.OPENMPI.launcher(bind=True), "-n", ranks, *application.command)]
    plain = subprocess.run(command, cwd=folder, check=True, stdout=subprocess.PIPE, text=True)
    _, expected = application.read(plain.stdout)
    store = ["--store", str(folder / application.name)]
    with open(folder / "output", "w+") as output:
        with subprocess.Popen([product.program("lastin"), "mpi", *store, "--", *command],
                              cwd=folder, stdout=output, text=True) as job:
            stops = stop_ranks(job, str(application.command[0]), gap_s)
        output.seek(0)
        changed = set(application.read(output.read())[1]) ^ set(expected)

    lastin = product.program("lastin")
    start = next(product.json_lines(lastin, "runs", "--json", *store))["started_unix_ns"]
    barriers = list(product.json_lines(lastin, "barriers", "--json", *store))
    blames, end = [], start
    for barrier in barriers:
        for record in product.generations(barrier["barrier"], *store):
            if record["state"] != "saved":
                continue
            triggered = start + record["triggered_ns"]
            end = max(end, triggered)
            if record["cause"] and record["cause"]["excess_ns"] >= STOP_S * 1e9 / 2:
                began = triggered - record["duration_ns"]
                blames.append((record["cause"]["node"], began, triggered))
    stops = [stop for stop in stops if stop.unix_ns < end]
    missed = [stop for stop in stops if stop.rank not in blamed(stop, blames)]
    cells: list[object] = []
    for inside in (True, False):
        group = [stop for stop in stops if stop.inside == inside]
        cells.append(f"{sum(stop not in missed for stop in group)} of {len(group)}")
    # A record has one cause, and a long generation can hold several stops.
    others = [(stop.rank, begin, until) for rank, begin, until in blames for stop in stops
              if rank == stop.rank and blamed(stop, [(rank, begin, until)])]
    outdone = sum(bool(blamed(stop, others)) for stop in missed)
    silent = sum(not blamed(stop, blames) for stop in missed)
    cells += [outdone, silent, len(missed) - outdone - silent]
    unsaved = sum(row["dropped"] + row["pending"] for row in barriers)
    table.row(application.name, ", ".join(sorted(changed)) or "same", len(barriers),
              sum(row["saved"] for row in barriers), unsaved, *cells)
    return not changed and unsaved == 0


def main(arguments: list[str]) -> bool:
    parser = argparse.ArgumentParser(prog="bench.mpi.stops", description=__doc__)
    parser.add_argument("--ranks", type=int, default=max(2, min(8, product.CORES // 4 * 2)))
    parser.add_argument("--steps", type=int, default=10_000, help="of LAMMPS; 0 skips it")
    parser.add_argument("--order", type=int, default=4_000, help="of HPCC's matrix; 0 skips it")
    parser.add_argument("--gap", type=float, default=0.3, help="seconds between stops")
    options = parser.parse_args(arguments)
    table = Table("Program", "Results", "Barriers", "Saved", "Unsaved", "Named, stopped inside MPI",
                  "Named, stopped outside", "Another stop named", "No large cause", "Other")
    sound = True
    with product.scratch() as folder:
        chosen = [applications.lammps(folder, options.steps)] if options.steps else []
        chosen += [applications.hpcc(folder, options.ranks, options.order)] if options.order else []
        for application in chosen:
            sound &= measure(application, options.ranks, options.gap, folder, table)
    return sound


if __name__ == "__main__":
    sys.exit(not main(sys.argv[1:]))
