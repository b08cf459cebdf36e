"""Holds lastin's answers about tests/mpi/programs/starpu_ring.c against that program's witness.

Run by itself, it counts how often each kind of delay is named first:

    python3 -m bench.mpi.starpu --mode acquire --steps 600

PKG_CONFIG_PATH and --package choose another StarPU than Debian's.
"""

import argparse
import collections
import json
import os
import statistics
import subprocess
import tempfile
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any

from bench.mpi import jobs
from bench.product import BUILD

# StarPU would bind its threads to the machine's first cores, and measure the machine at each start.
SETTINGS = {"STARPU_WORKERS_NOBIND": "1", "STARPU_MPI_NOBIND": "1", "STARPU_SILENT": "1",
            "STARPU_NOPENCL": "0", "STARPU_NCUDA": "0", "HWLOC_COMPONENTS": "-gl,-opencl"}
TASKS = {"own": "residual", "one_away": "edge", "two_away": "advance", "busy": "flush",
         "rare": "checkpoint", "all": "residual", "transit": "send", "submitter": "main"}
Json = dict[str, Any]


def build(library: jobs.Library, source: Path, folder: Path,
          package: str = "starpumpi-1.3") -> Path:
    asked = ["pkg-config", "--cflags", "--libs", package]
    flags = subprocess.check_output(asked, text=True).split()
    paths = [f"-Wl,-rpath,{flag[2:]}" for flag in flags if flag.startswith("-L")]
    program = Path(folder) / source.stem
    subprocess.run([library.tool("mpicc"), "-O2", "-g", "-D_GNU_SOURCE", source, "-o", program,
                    *flags, *paths], check=True)
    return program


class Witness:
    """What each rank's tasks really took."""

    def __init__(self, folder: Path) -> None:
        # By step: the rank, the name, and the start and end.
        self.runs: dict[int, list[tuple[int, str, int, int]]] = collections.defaultdict(list)
        lengths = collections.defaultdict(list)
        for file in Path(folder).glob("witness.*"):
            for step, name, from_us, to_us in map(str.split, file.read_text().splitlines()):
                self.runs[int(step)].append((int(file.suffix[1:]), name, int(from_us), int(to_us)))
                lengths[name].append(int(to_us) - int(from_us))
        self.usual_us = {name: statistics.median(ones) if name not in ("checkpoint", "send") else 0
                         for name, ones in lengths.items()}

    def beyond_quickest_us(self, step: int) -> int:
        """Of the whole step. It shows what was lost between tasks too, as by StarPU's threads."""
        ends = {one: max(run[3] for run in runs) for one, runs in self.runs.items() if runs}
        lengths = {one: end - ends[one - 1] for one, end in ends.items() if one - 1 in ends}
        return lengths[step] - min(lengths.values())

    def lost_us(self, step: int, rank: int, name: str) -> float:
        return sum(max(to_us - from_us - self.usual_us[name], 0)
                   for *who, from_us, to_us in self.runs[step] if who == [rank, name])

    def slack_us(self, step: int, rank: int) -> int:
        """Of that rank's `archive`."""
        ends = [(who, to_us) for *who, _, to_us in self.runs[step]]
        return (max(to_us for _, to_us in ends) -
                max(to_us for who, to_us in ends if who == [rank, "archive"]))

    def other_loss_us(self, step: int, planned: str | None) -> float:
        """The most that anything but the delay and the decoy lost."""
        return max(self.lost_us(step, rank, name) for rank, name, _, _ in self.runs[step]
                   if name not in (planned, "archive"))


def name_of(cause: Json) -> str:
    """As the witness has it."""
    if cause["op"].startswith("task "):
        return str(cause["op"]).removeprefix("task ")
    if cause["op"] == "runtime: stalled communication thread":
        return "send"
    return "main" if cause["kind"] == "op" and cause["op"].startswith("main") else ""


def judge(kind: str, rank: int, step: int, record: Json, witness: Witness, unit_us: int,
          delay_us: int) -> str:
    """One of "right", "miss", "wrong" and "void"."""
    causes = [one for one in record.get("causes") or [] if one["excess_ns"] >= delay_us * 1000 / 3]
    for cause in causes:
        name = name_of(cause)
        if cause["kind"] != "op" or name not in witness.usual_us or name == "main":
            continue
        near = (step - 1, step, step + 1)
        lost_ns = 1000 * sum(witness.lost_us(one, cause["node"], name) for one in near)
        if 2 * lost_ns < cause["excess_ns"]:
            return "wrong"
        if name == "archive" and all(witness.lost_us(one, cause["node"], name) < unit_us or
                                     witness.slack_us(one, cause["node"]) > 2 * unit_us
                                     for one in near):
            return "wrong"
    if (witness.other_loss_us(step, TASKS.get(kind)) > delay_us / 2 or
            witness.beyond_quickest_us(step) > 2 * delay_us):
        return "void"
    if kind == "decoy":
        return "miss" if any(name_of(one) == "archive" for one in causes) else "right"
    named = causes and name_of(causes[0]) == TASKS[kind] and (
        causes[0]["scope"] == "all" if kind == "all" else
        (causes[0]["node"], causes[0]["scope"]) == (rank, "node"))
    return "right" if named else "miss"


def trials(mode: str, output: str, records: Iterable[Json], folder: Path, unit_us: int,
           delay_units: int) -> Iterator[tuple[str, str, object]]:
    """The kind, the verdict and the evidence of each delay."""
    witness = Witness(folder)
    # Steps count from 1.
    by_step = {one["generation"] - (one["barrier"] == "step"): one for one in records}
    for line in output.splitlines():
        if not line.startswith("plan "):
            continue
        _, step, kind, rank = line.split()
        # Where all steps are submitted at once, a late submitter has slack too.
        if (mode, kind) == ("iteration", "submitter"):
            kind = "decoy"
        record = by_step.get(int(step), {})
        told = [(one["kind"], one["scope"], one["node"], one["op"], one["excess_ns"])
                for one in record.get("causes") or []]
        verdict = judge(kind, int(rank), int(step), record, witness, unit_us, delay_units * unit_us)
        yield kind, verdict, (line, told)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--mode", default="barrier")
    parser.add_argument("--steps", type=int, default=580)
    parser.add_argument("--unit-us", type=int, default=2000)
    parser.add_argument("--delay-units", type=int, default=6)
    parser.add_argument("--ranks", type=int, default=3)
    parser.add_argument("--library", default="openmpi", help="or mpich")
    parser.add_argument("--package", default="starpumpi-1.3")
    parser.add_argument("--transport", default="auto", help="udp gives each rank an agent")
    parser.add_argument("--keep", type=Path, help="a folder for the store and the witness")
    options = parser.parse_args()
    library = next(one for one in jobs.LIBRARIES if one.name == options.library)
    with tempfile.TemporaryDirectory() as temporary:
        folder = options.keep or Path(temporary)
        folder.mkdir(exist_ok=True)
        program = build(library, jobs.PROGRAMS / "starpu_ring.c", folder, options.package)

        def lastin(*args: object) -> str:
            return subprocess.check_output(
                list(map(str, (BUILD / "bin" / "lastin", *args))), cwd=folder, text=True,
                env={**os.environ, **SETTINGS, "STARPU_HOME": str(folder)})

        output = lastin("mpi", "--transport", options.transport, "--", *library.launcher(), "-n",
                        options.ranks, program, options.mode, options.steps, options.unit_us,
                        options.delay_units)
        steps = map(json.loads, lastin("list", "step", "--json", "--chains").splitlines())
        counts: dict[str, collections.Counter[str]] = collections.defaultdict(collections.Counter)
        for kind, verdict, evidence in trials(options.mode, output, steps, folder, options.unit_us,
                                              options.delay_units):
            counts[kind][verdict] += 1
            if verdict in ("miss", "wrong"):
                print(verdict, evidence)
    for kind, count in counts.items():
        print(f"{kind:10}", dict(count))


if __name__ == "__main__":
    main()
