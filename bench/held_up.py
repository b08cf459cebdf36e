"""Judges a finished run's causes by the nodes' own logs, which bench.op_logs printed.

From the truly last arrival it goes back, each time to the awaited op that ended last. A delay held
its step up if it lies on that path, and every arrival that does not depend on it came a margin
earlier. Another table shows the pace of each tenth of the run, and is all that a run with profiling
off gets. Flags that are not known here go to `lastin list`.
"""

import argparse
import bisect
import json
import statistics
import sys
from collections import Counter, defaultdict
from collections.abc import Iterable
from pathlib import Path

from bench import product
from bench.critical_path import StepModel, Task
from bench.figures import Table, percent
from bench.product import Json

Runs = dict[Task, tuple[int, int]]  # When each began and ended, in us.


def read_logs(lines: Iterable[str], ops: list[str]) -> tuple[list[Json], dict[int, Runs]]:
    machines: list[Json] = []
    steps: dict[int, Runs] = defaultdict(dict)
    for line in lines:
        if line.startswith("{"):
            machines.append(json.loads(line))
        else:
            step, op, node, began_us, length_us = map(int, line.split())
            steps[step][ops[op], node] = began_us, began_us + length_us
    return machines, steps


def stolen_share(machine: Json, from_us: int, to_us: int) -> float:
    samples = machine["stolen_s"]
    first, last = (samples[min(bisect.bisect(samples, [at_us]), len(samples) - 1)]
                   for at_us in (from_us, to_us))
    return float(1e6 * (last[1] - first[1]) / max(last[0] - first[0], 1))


def show_pace(machines: list[Json]) -> None:
    """The way from the last arrival to the next op is given as its median over the steps."""
    edges_us = list(zip(*(machine["edges_us"] for machine in machines)))
    ends_us = [max(end for _, _, end in step) for step in edges_us]
    table = Table("Steps", "Mean step, ms", "From the last arrival to the median node's op, ms",
                  "To the last node's", "Stolen from the worst machine")
    bounds = [(len(ends_us) - 1) * tenth // 10 for tenth in range(11)]
    for first, last in [*zip(bounds, bounds[1:]), (0, bounds[-1])]:
        ways_us = [(statistics.median(median for median, _, _ in step) - end_us,
                    max(latest for _, latest, _ in step) - end_us)
                   for end_us, step in zip(ends_us[first:last], edges_us[first + 1:])]
        stolen = max(stolen_share(machine, ends_us[first], ends_us[last]) for machine in machines)
        table.row(f"{first + 1} to {last}",
                  f"{(ends_us[last] - ends_us[first]) / (last - first) / 1e3:.1f}",
                  *(f"{statistics.median(way_us) / 1e3:.1f}" for way_us in zip(*ways_us)),
                  f"{stolen:.1%}")
    trips_ns = [machine["round_trip_ns"] for machine in machines if machine["round_trip_ns"]]
    print(f"Round trips meanwhile: {statistics.median(trips_ns or [0]) / 1e6:.1f} ms from the "
          f"median machine, {max(trips_ns, default=0) / 1e6:.1f} from the furthest.\n")


def true_path(model: StepModel, runs: Runs) -> list[Task]:
    """From the last arrival back to the step's start."""
    path = [max(runs, key=lambda one: runs[one][1])]
    while model.waits[path[-1]]:
        path.append(max(model.waits[path[-1]], key=lambda one: runs[one][1]))
    return path


def held_up(model: StepModel, runs: Runs, task: Task, margin_us: int) -> bool:
    path, dependants = true_path(model, runs), model.held_up_by(task)
    others_us = max(ended_us for one, (_, ended_us) in runs.items() if one not in dependants)
    return task in path and runs[path[0]][1] - others_us >= margin_us


def verdict(record: Json, task: Task) -> str:
    causes = [(cause["op"], cause["node"]) for cause in record.get("causes", [])
              if cause["kind"] == "op"]
    return "missed" if task not in causes else (
        "cause" if (record["cause"]["op"], record["cause"]["node"]) == task else "listed")


def main(arguments: list[str]) -> bool:
    parser = argparse.ArgumentParser(prog="bench.held_up", description=__doc__, allow_abbrev=False)
    parser.add_argument("file", type=Path, help="the workload; the logs come on standard input")
    parser.add_argument("--margin-us", type=int, default=1000, help="for the logs' clock error")
    options, flags = parser.parse_known_args(arguments)
    workload = json.loads(options.file.read_bytes())
    model = StepModel(workload, 0)
    machines, steps = read_logs(sys.stdin, [op["name"] for op in workload["ops"]])
    show_pace(machines)
    if not any(machine.get(state) for machine in machines
               for state in ("saved", "dropped", "undelivered")):
        return not flags
    records = {record["generation"]: record for record in product.generations(model.barrier, *flags)
               if record["generation"] in steps}
    counts: Counter[str] = Counter()
    for delay in workload["delays"]:
        step, task = delay["step"], (delay["op"], delay["node"])
        if not isinstance(step, int):
            continue
        counts["injected"] += 1
        if held_up(model, steps[step], task, options.margin_us):
            counts["held"] += 1
            counts[verdict(records[step], task)] += 1
            if verdict(records[step], task) != "cause":
                print(delay, records[step].get("causes"), file=sys.stderr)
    named = counts["cause"] + counts["listed"]
    Table("Injected", "Held up their step", "The cause", "Among the causes", "Missed").row(
        counts["injected"], counts["held"], percent(counts["cause"], counts["held"]),
        percent(named, counts["held"]), counts["missed"])
    return named >= 0.99 * counts["held"] > 0


if __name__ == "__main__":
    sys.exit(not main(sys.argv[1:]))
