"""How often a 5 ms delay in an MPI program is found: for each way that it can reach the last rank,
each language binding and each library. The programs' own clocks say who really lost the time."""

import argparse
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

from bench import product
from bench.figures import Table, percent
from bench.mpi import jobs, own_path, truth


def programs(library: jobs.Library, folder: Path) -> Iterator[tuple[str, list[object]]]:
    in_c = library.build(jobs.PROGRAMS / "delays.c", folder)
    for scenario in truth.SCENARIOS:
        yield scenario, [in_c, scenario]
    for binding in jobs.BINDINGS:
        yield binding, [library.build(jobs.PROGRAMS / "delays.F90", folder, f"-DBINDING_{binding}")]
    if library is jobs.OPENMPI:  # Debian builds mpi4py for it alone.
        yield "mpi4py", ["/usr/bin/python3", jobs.PROGRAMS / "delays.py"]


def explain(missed: list[tuple[truth.Step, product.Json]], prefix: Path, ranks: int) -> str:
    paths = own_path.longest_stretches(prefix, ranks)
    worst = [(paths[step.generation][0], step, record) for step, record in missed]
    outdone = [stretch.named_by(record) for stretch, step, record in worst
               if not stretch.is_physics_of(step.slow)]
    return f"{len(outdone)} of subcommunicator waited more for something else, {sum(outdone)} named"


def main(arguments: list[str]) -> bool:
    parser = argparse.ArgumentParser(prog="bench.mpi.causes", description=__doc__)
    parser.add_argument("--ranks", type=int, default=min(8, product.CORES))
    parser.add_argument("--steps", type=int, default=truth.steps_for(100))
    parser.add_argument("--library", action="append", choices=[x.name for x in jobs.LIBRARIES])
    parser.add_argument("--program", action="append", help="a scenario or binding; default all")
    options = parser.parse_args(arguments)

    table = Table("Library", "Delays", "Away from the last rank", "Last rank right", "Cause right",
                  "Unsaved", "No one answer", "Wrong", "Misses")
    sound = True
    for library in jobs.LIBRARIES:
        if library.name not in (options.library or [library.name]):
            continue
        total = indirect = lasts = causes = unsaved = void = stolen = wrong = 0
        misses = []
        with product.scratch() as folder:
            for name, command in programs(library, folder):
                if name not in (options.program or [name]):
                    continue
                store = ["--store", folder / f"store-{name}"]
                words = [product.program("lastin"), "mpi", *store, "--", *library.launcher(), "-n",
                         options.ranks, *command, options.steps, folder / "truth"]
                subprocess.run(list(map(str, words)), check=True, stdout=subprocess.DEVNULL)
                saved = {record["generation"]: record for record in
                         product.generations("world", *store) if record["state"] == "saved"}
                unsaved += options.steps - len(saved)
                steps = truth.delayed_steps(folder / "truth", [0] * options.ranks)
                known = [(step, saved[step.generation]) for step in steps
                         if step.generation in saved]
                judged = [(step, record) for step, record in known if step.culprit is not None]
                right = sum(step.cause_is_right(record) for step, record in judged)
                total += len(steps)
                void += len(known) - len(judged)
                stolen += sum(step.culprit is None and step.stolen for step, _ in known)
                indirect += sum(step.indirect for step in steps)
                lasts += sum(step.last_is_right(record) for step, record in known)
                wrong += sum(step.last_is_wrong(record) or step.cause_is_wrong(record)
                             for step, record in known)
                causes += right
                misses += [f"{name} {len(judged) - right}"] if right < len(judged) else []
                if name == "subcommunicator" and right < len(steps):
                    missed = [(step, record) for step, record in known if not (
                        step.delay_is_the_answer and step.cause_is_right(record))]
                    misses.append(explain(missed, folder / "truth", options.ranks))
        table.row(library.name, total, indirect, percent(lasts, total),
                  percent(causes, total - void), unsaved, void, wrong, ", ".join(misses) or "none")
        sound &= (lasts >= 0.99 * total and causes >= 0.99 * (total - void)
                  and 5 * (void - stolen) <= total - stolen and unsaved == wrong == 0)
    return sound


if __name__ == "__main__":
    sys.exit(not main(sys.argv[1:]))
