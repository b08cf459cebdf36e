"""What all of lastin costs a program's loop, with no core to spare. It needs root.

Each job is compared with a plain one. Beside lastin stand a control, which is a second plain job,
and a job with a planted slowdown. The figures count only if the control reads 0 and the planted
slowdown is found.

With --whole the jobs run one after another, which needs a program whose plain runs repeat, as the
model's do. Otherwise two jobs take turns on the same cores (turns.between_marks), which suits real
programs. lastin looks into each of those stops, so turns overstate its cost.
"""

import argparse
import statistics
import sys
import tempfile
from collections import defaultdict
from contextlib import ExitStack
from dataclasses import dataclass, field
from pathlib import Path

from bench import product
from bench.figures import Table
from bench.mpi import full_hosts, loops, turns
from bench.mpi.loops import Loop

PLANTED_PERCENT = 5
TRUTHS = {"control": 0, "planted": PLANTED_PERCENT}


@dataclass
class Arm:
    name: str
    loop: Loop
    hosts: int
    before: list[object] = field(default_factory=list)  # The launcher.
    within: list[str] = field(default_factory=list)  # Each rank.


def arms_for(loop: Loop, planted: Loop, options: argparse.Namespace) -> list[Arm]:
    first = options.hosts[0]
    arms = [Arm("lastin", loop, hosts, loops.profiler(Path("store"))) for hosts in options.hosts]
    arms += [Arm(Path(library).name, loop, first, within=["env", f"LD_PRELOAD={library}"])
             for library in options.preload]
    return arms + [Arm(check, planted if check == "planted" else loop, first)
                   for check in options.checks]


def loop_seconds(arms: list[Arm], cores: list[int], scratch: Path, whole: bool) -> list[float]:
    with ExitStack() as stack:
        commands = {}
        for arm in arms:
            folder = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=scratch)))
            launcher = stack.enter_context(full_hosts.launcher(cores, arm.hosts))
            commands[folder] = loops.on_cores(cores, *arm.before, *launcher, *arm.within,
                                              *arm.loop.command)
        loop = arms[0].loop
        if whole:
            spans = [loops.run_whole(command, loop, folder) for folder, command in commands.items()]
            seconds = [end - begin for begin, end in spans]
        else:
            seconds = turns.between_marks(commands, loop.begin, loop.end)
        for arm, folder in zip(arms, commands):
            if arm.before:
                loops.saved_generations(folder / "store")
    return seconds


def percents_slower(plain: Arm, arms: list[Arm], cores: list[int], scratch: Path,
                    options: argparse.Namespace) -> dict[int, list[float]]:
    """By the arm's index. The order of the jobs changes from round to round."""
    indices = list(range(len(arms)))
    percents = defaultdict(list)
    for number in range(options.rounds):
        for group in [indices] if options.whole else [[index] for index in indices]:
            order = [len(arms), *group]
            order = order[number % len(order):] + order[:number % len(order)]
            seconds = dict(zip(order, loop_seconds([[*arms, plain][index] for index in order],
                                                   cores, scratch, options.whole)))
            for index in group:
                percents[index].append(100 * (seconds[index] / seconds[len(arms)] - 1))
    return percents


def main(arguments: list[str]) -> bool:
    parser = argparse.ArgumentParser(prog="bench.mpi.slowdown", description=__doc__)
    loops.add_options(parser)
    parser.add_argument("--whole", action="store_true", help="time whole runs, with no stops")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--checks", nargs="*", choices=TRUTHS, help="default: all that apply")
    parser.add_argument("--preload", action="append", default=[], metavar="LIBRARY",
                        help="another profiler, to time beside lastin")
    options = parser.parse_args(arguments)
    if options.checks is None:
        options.checks = ["control"] if options.program else list(TRUTHS)
    if options.program and "planted" in options.checks:
        parser.error("a slowdown can be planted only in the model")
    cores = full_hosts.take_cores(options.ranks)

    sound = True
    table = Table("Loop", "Job", "Hosts", "Slowdown, %", "Each round")
    with product.scratch() as scratch:
        for loop, planted in zip(loops.chosen(options, scratch),
                                 loops.chosen(options, scratch, 1 + PLANTED_PERCENT / 100)):
            arms = arms_for(loop, planted, options)
            plain = Arm("plain", loop, options.hosts[0])
            for index, percents in percents_slower(plain, arms, cores, scratch, options).items():
                arm, mean = arms[index], statistics.mean(percents)
                table.row(loop.name, arm.name, arm.hosts, f"{mean:.2f}",
                          ", ".join(f"{percent:.2f}" for percent in percents))
                sound = sound and abs(mean - TRUTHS.get(arm.name, mean)) < PLANTED_PERCENT / 4
    if not sound:
        print("The control or the planted slowdown is off. Use more rounds, or a calmer machine.")
    return sound


if __name__ == "__main__":
    sys.exit(not main(sys.argv[1:]))
