"""The slowdown of MPI programs under lastin and other profilers, with no core to spare.

Each rank is bound to its cores, and all else is confined to the ranks' cores: the launcher, the
agent and the collectors. Whole runs differ by more than lastin costs, so there are finer measures:

- the wrappers, by switching them on and off within a run;
- lastin's own threads, by their time on the ranks' cores;
- all of it, by running each arm in turns with a plain run (turns.py).

`control` is a second plain run.
"""

import argparse
import os
import shlex
import shutil
import statistics
import sys
from collections import defaultdict
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor, wait
from dataclasses import dataclass
from pathlib import Path

from bench import product
from bench.figures import Interval, Table, median_and_range, quantile
from bench.mpi import applications, footprint, jobs, turns
from bench.mpi.applications import Application

PLAIN = "{mpirun} {program}"
EZTRACE = "eztrace={mpirun} eztrace -t openmpi -o out {program}"


@dataclass
class Bench:
    folder: Path
    cores: list[int]
    arms: dict[str, str]

    @property
    def core_list(self) -> str:
        return ",".join(map(str, self.cores))

    def command(self, arm: str, application: Application) -> list[str]:
        # Open MPI's own binding takes no notice of the cores that it was given.
        each = application.threads
        seats = [",".join(map(str, self.cores[first:first + each]))
                 for first in range(0, len(self.cores), each)]
        bind = f'c=({" ".join(seats)}); exec taskset -c ${{c[PMIX_RANK]}} "$@"'
        parts: dict[str, list[object]] = {
            "{mpirun}": [*jobs.OPENMPI.launcher(), "-n", len(seats), "bash", "-c", bind, "-"],
            "{program}": application.command}
        return ["taskset", "-c", self.core_list, *(
            str(part) for word in shlex.split(self.arms[arm]) for part in parts.get(word, [word]))]

    def fresh_folder(self, arm: str) -> Path:
        shutil.rmtree(self.folder / arm, ignore_errors=True)
        (self.folder / arm / "out").mkdir(parents=True)
        return self.folder / arm

    def run_in_turns(self, arms: Sequence[str], application: Application,
                     before: Sequence[object] = ()) -> list[tuple[float, list[str]]]:
        """Each runs in a folder of its name, and what it wrote is left in `out` there."""
        ran = turns.run({
            self.fresh_folder(arm): [*map(str, before), *self.command(arm, application)]
            for arm in arms})
        return [application.read("".join(job.lines), job.printed_at, job.ran_s) for job in ran]

    def run(self, arm: str, application: Application,
            before: Sequence[object] = ()) -> tuple[float, list[str]]:
        return self.run_in_turns([arm], application, before)[0]

    def stored_bytes(self, arm: str) -> int:
        return sum(file.stat().st_size for file in (self.folder / arm / "out").rglob("*")
                   if file.is_file())

    def generations(self) -> tuple[int, int]:
        """How many the last run under lastin has saved, and how many not."""
        rows = list(product.json_lines(product.program("lastin"), "barriers", "--json", "--store",
                                       self.folder / "lastin" / "out"))
        return (sum(row["saved"] for row in rows),
                sum(row["dropped"] + row["pending"] + (row["state"] != "ended") for row in rows))

    def peak_memory_bytes(self, arm: str, application: Application) -> int:
        sizes = [0]
        with ThreadPoolExecutor() as pool:
            job = pool.submit(self.run, arm, application)
            while not wait([job], timeout=0.25).done:
                sizes.append(footprint.memory_bytes(self.folder / arm,
                                                    Path(str(application.command[0])).name))
            job.result()
        return max(sizes)


def rows_for(rate: float, bench: Bench) -> int:
    """The size at which this machine's solver makes `rate` allreduces a second, or a few more."""
    rows, iterations = round(2e6 / rate), round(rate / 10)
    for _ in range(3):
        solver = applications.solver(bench.folder, rows, iterations)
        seconds = statistics.median(bench.run("plain", solver)[0] for _ in range(3))
        rows = max(1, int(rows * 2 * iterations / seconds / rate))
    return rows


def slowdown(application: Application, rounds: int, in_turns: bool, bench: Bench,
             table: Table) -> bool:
    """Each round runs every arm once, in rotating order."""
    arms = list(bench.arms)
    ratios: dict[str, list[float]] = defaultdict(list)
    results = set()
    saved = unsaved = 0
    plain_s = 0.0
    for number in range(rounds):
        order = arms[number % len(arms):] + arms[:number % len(arms)]
        if in_turns:
            pairs = [["plain", arm][::(-1) ** number] for arm in order if arm != "plain"]
            groups = [dict(zip(pair, bench.run_in_turns(pair, application))) for pair in pairs]
        else:
            groups = [{arm: bench.run(arm, application) for arm in order}]
        for runs in groups:
            plain_s = runs["plain"][0]
            for arm, (seconds, result) in runs.items():
                ratios[arm].append(seconds / plain_s - 1)
                results.add(tuple(result))
        saved, missing = bench.generations()
        unsaved += missing
    for arm in arms[1:]:
        table.row(application.name, "in turns" if in_turns else "whole", f"{saved / plain_s:,.0f}",
                  arm, Interval.of(ratios[arm]),
                  median_and_range([100 * ratio for ratio in ratios[arm]]),
                  f"{bench.stored_bytes(arm) / 1e6:,.1f}")
    if len(results) > 1 or unsaved:
        print(f"{application.name} had {len(results)} results, and {unsaved} generations unsaved")
    return len(results) == 1 and not unsaved


def own_threads(application: Application, bench: Bench, table: Table) -> None:
    trace = bench.folder / "switches"
    seconds, _ = bench.run("lastin", application, footprint.tracer(bench.core_list, trace))
    switches = footprint.read_switches(trace)
    taken = footprint.core_time(switches, footprint.end_of_init_s(switches), seconds)
    bytes_each = bench.stored_bytes("lastin") / 3 / bench.generations()[0]
    added_bytes = (bench.peak_memory_bytes("lastin", application)
                   - bench.peak_memory_bytes("plain", application))
    table.row(application.name,
              ", ".join(f"{name} {share:.2%}" for name, share in taken.by_thread.items()),
              f"{taken.any_core:.2%}",
              ", ".join(f"{1e3 * quantile(taken.holds_s, share):.2f}" for share in (0.5, 0.99, 1)),
              f"{bytes_each:,.1f}",
              f"{added_bytes * application.threads / len(bench.cores) / 1e6:.1f}")


def wrappers(switched: Application, bench: Bench) -> None:
    table = Table("Under", "Wrappers' cost, %")
    for arm in list(bench.arms)[1:]:
        table.row(arm, median_and_range(
            [100 * (bench.run(arm, switched)[0] - 1) for _ in range(3)], 2))


def main(arguments: list[str]) -> bool:
    parser = argparse.ArgumentParser(prog="bench.mpi.overhead", description=__doc__)
    parser.add_argument("--ranks", type=int, default=min(8, product.CORES))
    parser.add_argument("--rounds", type=int, default=10, help="of whole runs")
    parser.add_argument("--turn-rounds", type=int, default=10, help="of runs in turns")
    parser.add_argument("--rate", type=float, default=50_000, help="the solver's allreduces/s")
    parser.add_argument("--iterations", type=int, default=75_000, help="the solver's; 0 skips it")
    parser.add_argument("--steps", type=int, default=1_000, help="of LAMMPS; 0 skips it")
    parser.add_argument("--md-steps", type=int, default=1_000, help="of GROMACS; 0 skips it")
    parser.add_argument("--beside", action="append", metavar="NAME=COMMAND",
                        help=f"another profiler, or none if empty (default '{EZTRACE}')")
    parser.add_argument("--step-line", default=".", metavar="PATTERN",
                        help="the program is timed from its first such line to its last")
    parser.add_argument("program", nargs="*", help="one more to measure, by its absolute path")
    options = parser.parse_args(arguments)
    if options.ranks > product.CORES or 1 in (options.rounds, options.turn_rounds):
        parser.error(f"give at most {product.CORES} ranks, and 0 or at least 2 rounds")

    ours = f"{shlex.quote(str(product.program('lastin')))} mpi --store out -- {PLAIN}"
    others = dict(arm.split("=", 1) for arm in options.beside or [EZTRACE] if arm)
    with product.scratch() as folder:
        bench = Bench(folder, sorted(os.sched_getaffinity(0))[:options.ranks],
                      {"plain": PLAIN, "lastin": ours, **others, "control": PLAIN})
        programs = []
        if options.iterations:
            rows = rows_for(options.rate, bench)
            programs.append(applications.solver(folder, rows, options.iterations))
            wrappers(applications.solver(folder, rows, options.iterations, switched=True), bench)
        if options.steps:
            programs.append(applications.lammps(folder, options.steps))
        if options.md_steps:
            programs.append(applications.gromacs(folder, options.md_steps))
        if options.program:
            programs.append(applications.outside(options.program, options.step_line))
        table = Table("Program", "Threads' CPU time, of one core", "Some core taken",
                      "Holds, ms: median, 99%, longest", "Bytes a generation", "MB a rank")
        for program in programs:
            own_threads(program, bench, table)
        table = Table("Program", "Runs", "Generations/s", "Under", "Slowdown (95%)",
                      "Median and range, %", "MB a run")
        return all([slowdown(program, rounds, in_turns, bench, table) for program in programs
                    for rounds, in_turns in ((options.turn_rounds, True), (options.rounds, False))
                    if rounds])


if __name__ == "__main__":
    sys.exit(not main(sys.argv[1:]))
