"""Runs Debian's LAMMPS and HPCC unmodified, and stops a random rank for 50 ms now and then.

A stop is named if a generation that it falls in has that rank as its cause, with at least half the
stop as excess. Every other stop is counted too, under the first of these that holds:

- It delayed nothing, by the clock readings of witness.c.
- By those readings only its end delayed anything, and it is the cause with at least half of that.
- It shared its generation with a stop that was named. A record has one cause.
- Its generation has another, larger cause, and the chain shows the stop as a stall.
- It was missed.

Whether it fell inside MPI is told by where the stopped thread's code lies.
"""

import argparse
import contextlib
import itertools
import random
import re
import subprocess
import sys
import time
from collections import Counter
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path

import psutil

from bench import product
from bench.figures import Table
from bench.mpi import applications, jobs, witness
from bench.mpi.applications import Application
from bench.product import Json

STOP_S = 0.05
OUTCOMES = ("Named", "Delayed nothing", "Named for its end", "Another stop named",
            "Only in the chain", "Missed")


@dataclass(frozen=True)
class Stop:
    rank: int
    unix_ns: int
    resumed_ns: int
    inside: bool


def in_mpi(process: psutil.Process) -> bool:
    address = int(Path(f"/proc/{process.pid}/syscall").read_text().split()[-1], 16)
    for line in Path(f"/proc/{process.pid}/maps").read_text().splitlines():
        low, high = (int(word, 16) for word in line.split()[0].split("-"))
        if low <= address < high:
            return bool(re.search(r"libmpi|libopen-pal|/mca_", line))
    return False


def stop_ranks(job: "subprocess.Popen[str]", name: str, pauses_s: Iterable[float]) -> list[Stop]:
    stops = []
    for pause_s in pauses_s:
        with contextlib.suppress(subprocess.TimeoutExpired):
            job.wait(pause_s)
            break
        with contextlib.suppress(psutil.Error, IndexError, KeyError, OSError, ValueError):
            # Only once it has a thread of lastin's has a rank left MPI_Init.
            process = random.choice([
                child for child in psutil.Process(job.pid).children(recursive=True)
                if child.name() == name and any(
                    path.read_text() == "lastin-watchdog\n"
                    for path in Path(f"/proc/{child.pid}/task").glob("*/comm"))])
            rank = int(process.environ()["OMPI_COMM_WORLD_RANK"])
            began = time.time_ns()
            process.suspend()
            try:
                time.sleep(STOP_S)
                inside = in_mpi(process)
            finally:
                process.resume()
            stops.append(Stop(rank, began, time.time_ns(), inside))
    return stops


class Answers:
    """What lastin saved of one run."""

    def __init__(self, store: list[str]) -> None:
        lastin = product.program("lastin")
        *_, newest = product.json_lines(lastin, "runs", "--json", *store)
        self.start_ns = newest["started_unix_ns"]
        rows = list(product.json_lines(lastin, "barriers", "--json", *store))
        self.unsaved = sum(row["dropped"] + row["pending"] for row in rows)
        self.records = [record for row in rows
                        for record in product.generations(row["barrier"], "--chains", *store)
                        if record["state"] == "saved"]
        self.end_ns = self.start_ns + max(record["triggered_ns"] for record in self.records)

    def around(self, stop: Stop) -> list[Json]:
        """The run's start is noted a little before its clock starts."""
        at_ns = stop.unix_ns - self.start_ns
        return [record for record in self.records
                if 0 <= record["triggered_ns"] - at_ns <= record["duration_ns"] + STOP_S * 1e9]


def names(delay: Json | None, stop: Stop, length_ns: float = STOP_S * 1e9) -> bool:
    return bool(delay and delay["node"] == stop.rank
                and delay["duration_ns"] - (delay["typical_ns"] or 0) >= length_ns / 2)


def outcome(stop: Stop, stops: list[Stop], answers: Answers, seen: witness.Witness) -> str:
    records = answers.around(stop)
    end_ns = seen.held_up_at_most_ns(stop.rank, stop.unix_ns, stop.resumed_ns)
    holds = (
        any(names(record["cause"], stop) for record in records),
        seen.delayed_nothing(stop.rank, stop.unix_ns, stop.resumed_ns),
        end_ns > 0 and any(names(record["cause"], stop, end_ns) for record in records),
        any(names(record["cause"], other) for other in stops for record in answers.around(other)
            if seen.generation(other.unix_ns) == seen.generation(stop.unix_ns)),
        any(names(stall, stop) for record in records for link in record["chain"]
            for stall in link.get("stalls", [])),
        True)
    return OUTCOMES[holds.index(True)]


def measure(application: Application, options: argparse.Namespace, folder: Path,
            table: Table) -> bool:
    launcher = [*jobs.OPENMPI.launcher(bind=True), "-n", str(options.ranks)]
    program = [str(word) for word in application.command]
    began_s = time.monotonic()
    plain = subprocess.run([*launcher, *program], cwd=folder, check=True, stdout=subprocess.PIPE,
                           text=True)
    length_s = time.monotonic() - began_s
    expected = set(application.read(plain.stdout)[1])
    witnessed = ["sh", "-c", 'WITNESS=witness LD_PRELOAD="$0:$LD_PRELOAD" exec "$@"',
                 str(witness.build(folder)), *program]
    store = ["--store", str(folder / application.name)]
    changed: set[str] = set()
    counts: Counter[tuple[bool, str]] = Counter()
    saved = unsaved = 0
    while counts.total() < options.stops:
        pauses_s = ((options.gap * random.uniform(0.5, 1.5) for _ in itertools.count())
                    if options.gap else [random.uniform(0, length_s)])
        with open(folder / "output", "w+") as output:
            with subprocess.Popen(
                    [product.program("lastin"), "mpi", *store, "--", *launcher, *witnessed],
                    cwd=folder, stdout=output, text=True) as job:
                stops = stop_ranks(job, program[0], pauses_s)
            output.seek(0)
            changed |= set(application.read(output.read())[1]) ^ expected
        answers = Answers(store)
        seen = witness.Witness(folder / "witness", options.ranks)
        saved += len(answers.records)
        unsaved += answers.unsaved
        for stop in stops:
            if stop.unix_ns < answers.end_ns:
                counts[stop.inside, outcome(stop, stops, answers, seen)] += 1
    for inside in (True, False):
        row = [counts[inside, one] for one in OUTCOMES]
        table.row(application.name, ", ".join(sorted(changed)) or "same", saved, unsaved,
                  "inside MPI" if inside else "outside", sum(row), *row)
    return not changed and unsaved == 0


def main(arguments: list[str]) -> bool:
    parser = argparse.ArgumentParser(prog="bench.mpi.stops", description=__doc__)
    parser.add_argument("--ranks", type=int, default=max(2, min(8, product.CORES // 4 * 2)))
    parser.add_argument("--steps", type=int, default=10_000, help="of LAMMPS; 0 skips it")
    parser.add_argument("--order", type=int, default=4_000, help="of HPCC's matrix; 0 skips it")
    parser.add_argument("--gap", type=float, default=0.3,
                        help="seconds between stops; 0 makes one a run, at any time")
    parser.add_argument("--stops", type=int, default=40, help="runs are repeated until this many")
    options = parser.parse_args(arguments)
    table = Table("Program", "Results", "Saved", "Unsaved", "Stopped", "Stops", *OUTCOMES)
    sound = True
    with product.scratch() as folder:
        chosen = [applications.lammps(folder, options.steps)] if options.steps else []
        chosen += [applications.hpcc(folder, options.ranks, options.order)] if options.order else []
        for application in chosen:
            sound &= measure(application, options, folder, table)
    return sound


if __name__ == "__main__":
    sys.exit(not main(sys.argv[1:]))
