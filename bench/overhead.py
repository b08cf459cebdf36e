"""The slowdown of corrin, or of drawn graphs, with profiling on, against `--profile off`.

Each round runs the same workload three times, in rotating order: off, on, and off again as a
control. Flags that are not known here go to `lastin replay`.

For several machines, start this on each with the same --case, --rounds, --seconds, --hosts,
--collectors and --key-file, and its own --host-index. Host 0 prints the figures. Each probes its
own kernel for packet stamping, so the figures hold only if all of them exit with status 0.
"""

import argparse
import statistics
import sys
from dataclasses import dataclass, field, replace
from pathlib import Path

from bench import graphs, product, stamping
from bench.figures import Interval, Table
from examples.corrin import corrin


@dataclass(frozen=True)
class Case:
    nodes: int
    work: str
    rate: int
    workers: int = 1
    graph: int | None = None  # The seed of a drawn one, or else corrin.

    def workload(self, steps: int, seed: int) -> product.Json:
        shape = (self.nodes, steps, self.rate, self.work)
        drawn = (corrin.workload(*shape, seed=seed) if self.graph is None
                 else graphs.workload(*shape, self.graph))
        return {**drawn, "workers": self.workers}

    @staticmethod
    def parse(text: str) -> "Case":
        nodes, work, *numbers = text.split(",")
        return Case(int(nodes), work, *map(int, numbers[:2]))


CASES = [Case(1000, "sleep", 40), *(Case(16, "spin", rate) for rate in (40, 400, 4000))]
ARMS = ("off", "on", "control")


@dataclass
class Arm:
    step_ns: list[float] = field(default_factory=list)
    stamped_runs: int = 0
    saved: int = 0

    def run(self, workload: Path, profile: bool, flags: list[str]) -> None:
        stamping.wait_until_off()
        probes: list[bool] = []
        with product.scratch() as folder:
            store = [] if "--collectors" in flags else ["--store", folder / "store"]
            result = product.replay(workload, "--profile", "on" if profile else "off", *store,
                                    *flags, meanwhile=lambda _: probes.append(stamping.is_on()))
        self.stamped_runs += any(probes)
        if result:
            self.step_ns.append(result["mean_step_ns"])
            self.saved += result["saved"]

    def slowdown_from(self, baseline: "Arm") -> Interval:
        return Interval.of([ours / base - 1 for ours, base in zip(self.step_ns, baseline.step_ns)])


def measure(case: Case, steps: int, rounds: int, flags: list[str]) -> dict[str, Arm]:
    arms = {name: Arm() for name in ARMS}
    with product.scratch() as folder:
        for number in range(rounds):
            path = product.write_workload(folder, case.workload(steps, number))
            for turn in range(len(ARMS)):
                name = ARMS[(number + turn) % len(ARMS)]
                arms[name].run(path, name == "on", flags)
    return arms


def main(arguments: list[str]) -> bool:
    parser = argparse.ArgumentParser(prog="bench.overhead", description=__doc__, allow_abbrev=False)
    parser.add_argument("--case", type=Case.parse, action="append",
                        metavar="NODES,WORK,RATE[,WORKERS]",
                        help="such as 16,spin,400; may be repeated")
    parser.add_argument("--graphs", type=int, nargs="+", metavar="SEED", default=[None],
                        help="draws these in place of corrin, with no `clocks`")
    parser.add_argument("--rounds", type=int, default=18)
    parser.add_argument("--seconds", type=float, default=3, help="the length of each run")
    parser.add_argument("--host-index", type=int, help="this machine's place in --hosts")
    options, flags = parser.parse_known_args(arguments)
    if options.rounds < 2:
        parser.error("an interval needs --rounds 2 or more")
    if options.host_index is not None:
        flags += ["--host-index", str(options.host_index)]
        if not options.case:
            parser.error("the default cases depend on each machine's cores; give --case")

    table = None if options.host_index else Table(
        "Nodes", "Ops", "Workers", "Graph", "Steps/s", "Step off, us", "Slowdown (95%)",
        "Control (95%)", "Saved", "Runs stamped: on, off", "Range off, us")
    sound = True
    cases = options.case or [c for c in CASES if c.work == "sleep" or c.nodes <= product.CORES]
    for case in (replace(one, graph=graph) for one in cases for graph in options.graphs):
        steps = round(options.seconds * case.rate)
        off, on, control = measure(case, steps, options.rounds, flags).values()
        stamped_baselines = off.stamped_runs + control.stamped_runs
        if stamped_baselines:
            print("Not valid: something on this host kept packet stamping on in the baseline.")
            sound = False
        if table:
            table.row(case.nodes, case.work, case.workers,
                      "corrin" if case.graph is None else case.graph, case.rate,
                      f"{statistics.fmean(off.step_ns) / 1e3:,.1f}",
                      on.slowdown_from(off), control.slowdown_from(off),
                      f"{on.saved} of {steps * options.rounds}",
                      f"{on.stamped_runs}, {stamped_baselines}",
                      f"{min(off.step_ns) / 1e3:,.1f} to {max(off.step_ns) / 1e3:,.1f}")
            sound &= on.saved == steps * options.rounds
    return sound


if __name__ == "__main__":
    sys.exit(not main(sys.argv[1:]))
