"""Scores a run's causes against the delays that its workload file injected.

With no FILE it first records corrin. With one it reads a finished run, as a stream; flags that it
does not know, such as --store and --run, go to `lastin list`.
"""

import argparse
import json
import sys
from collections import Counter
from collections.abc import Iterable, Iterator
from pathlib import Path

from bench import product
from bench.critical_path import Judgement, Place, StepModel, Task, Unsupported
from bench.figures import Table, percent
from bench.product import Json
from examples.corrin import corrin

UNEXPLAINED = "UNEXPLAINED"
MAX_TRACES = 200


def blamed_task(record: Json) -> Task | None:
    cause = record["cause"]
    return (cause["op"], cause["node"]) if cause and cause["kind"] == "op" else None


def link_index(record: Json, task: Task) -> int | None:
    """Where this step's run of the task stands in the chain."""
    for index, link in enumerate(record["chain"]):
        if (link["op"], link["node"]) == task:
            return index
        if link["delayed_by"] == "barrier":
            break
    return None


def explain_miss(record: Json, truth: Judgement) -> str:
    """A stall explains a miss only if it is large enough to outweigh or overtake the delay."""
    index = link_index(record, truth.delay.task)
    excess_ns = record["cause"]["excess_ns"] if record["cause"] else 0
    if index is not None:
        if record["chain"][index]["typical_ns"] is None:
            return "its typical duration was not yet known"
        return "a longer stall on the same path" if excess_ns >= truth.delay.ns else UNEXPLAINED
    # Another path can be held up in several places, of which the cause is only the worst.
    lost_ns = 0
    for link in record["chain"]:
        typical_ns = link["typical_ns"] or link["duration_ns"]
        lost_ns += link["wait_ns"] + link["duration_ns"] - typical_ns
        if link["delayed_by"] == "barrier":
            break
    overtaken = max(lost_ns, excess_ns) >= truth.gain_ns
    return "stalls made another path longer" if overtaken else UNEXPLAINED


class Score:
    def __init__(self, model: StepModel, least_ns: int) -> None:
        self._model = model
        self._least_ns = least_ns
        self.states: Counter[str] = Counter()
        self.places: Counter[Place] = Counter()
        self.blamed: Counter[Place] = Counter()
        self.found_by_messages: Counter[int] = Counter()
        self.misses: Counter[str] = Counter()
        self.other_causes: Counter[str] = Counter()
        self.traces: list[str] = []

    def add(self, record: Json, truly_last: int | None) -> None:
        step = record["generation"]
        if step != self.states.total():
            raise SystemExit(f"generation {step} came where {self.states.total()} was due")
        self.states[record["state"]] += 1
        if record["state"] != "saved":
            return
        delays = self._model.delays_in(step)
        blamed = blamed_task(record)
        large = [self._model.judge(delay, step, truly_last)
                 for delay in delays if delay.ns >= self._least_ns]
        # Only the largest delay on the path can be the cause.
        critical = [truth for truth in large if truth.place is Place.CRITICAL][:1]
        for truth in critical + [truth for truth in large if truth.place is not Place.CRITICAL]:
            self.places[truth.place] += 1
            self.blamed[truth.place] += blamed == truth.delay.task
        if critical:
            self._add_critical(record, critical[0])
        elif any(blamed == delay.task for delay in delays):
            self.other_causes["a smaller injected delay"] += 1
        else:
            self.other_causes[record["cause"]["kind"] if record["cause"] else "none"] += 1

    def _add_critical(self, record: Json, truth: Judgement) -> None:
        if blamed_task(record) == truth.delay.task:
            links = record["chain"][:link_index(record, truth.delay.task)]
            self.found_by_messages[sum(link["delayed_by"] == "message" for link in links)] += 1
            return
        reason = explain_miss(record, truth)
        self.misses[reason] += 1
        if len(self.traces) < MAX_TRACES:
            op, node = truth.delay.task
            cause = record["cause"]
            said = (f"{cause['kind']} {cause['op']} on node {cause['node']} "
                    f"+{cause['excess_ns'] / 1e6:.1f} ms" if cause else "none")
            self.traces.append(
                f"step {record['generation']} ({record['duration_ns'] / 1e6:.1f} ms): injected "
                f"{op} on node {node} +{truth.delay.ns / 1e6:.1f} ms, cause {said}: {reason}")

    def report(self, steps: int) -> bool:
        """True if every step is saved and every miss explained."""
        print(*self.traces, sep="\n")
        table = Table(f"Delays of {self._least_ns / 1e6:g} ms or more", "Count", "Named as cause")
        for place in Place:
            count, blamed = self.places[place], self.blamed[place]
            table.row(place.value, count, f"{blamed} ({percent(blamed, count)})")
        print(f"\nSaved {self.states['saved']} of {steps} generations: {dict(self.states)}")
        print("Found, by messages from the arrival:", dict(sorted(self.found_by_messages.items())))
        print("Misses:", dict(self.misses))
        print("Causes in the other steps:", dict(self.other_causes))
        return self.states["saved"] == steps and UNEXPLAINED not in self.misses


def truly_last_nodes(truth: Path) -> Iterator[int]:
    with truth.open() as lines:
        for generation, line in enumerate(map(json.loads, lines)):
            if line["generation"] != generation:
                raise SystemExit(f"{truth} lacks generation {generation}")
            yield line["ready"][0][0]


def score_of(model: StepModel, records: Iterable[Json], least_ns: int,
             truth: Path | None = None) -> Score:
    score = Score(model, least_ns)
    last_nodes = truly_last_nodes(truth) if truth else iter(())
    for record in records:
        score.add(record, next(last_nodes, None))
    return score


def main(arguments: list[str]) -> bool:
    parser = argparse.ArgumentParser(prog="bench.causes", description=__doc__, allow_abbrev=False)
    parser.add_argument("--file", type=Path, metavar="FILE", help="the finished run's workload")
    parser.add_argument("--truth", type=Path, help="what its `replay --truth` wrote, if anything")
    parser.add_argument("--nodes", type=int, default=1000)
    parser.add_argument("--steps", type=int, default=2400)
    parser.add_argument("--rate", type=float, default=40, help="steps a second")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--least-us", type=int, default=5000, help="smaller delays are not scored")
    parser.add_argument("--margin-us", type=int, default=500,
                        help="a delay this close to the critical path is too close to call")
    options, flags = parser.parse_known_args(arguments)
    with product.scratch() as folder:
        workload = (json.loads(options.file.read_bytes()) if options.file
                    else corrin.workload(options.nodes, options.steps, options.rate,
                                         seed=options.seed))
        try:
            model = StepModel(workload, options.margin_us * 1000)
        except Unsupported as error:
            raise SystemExit(f"cannot work out this workload's critical path: {error}")
        if not options.file:
            store = ["--store", str(folder / "store")]
            options.truth = folder / "truth.jsonl"
            path = product.write_workload(folder, workload)
            print(product.replay(path, "--truth", options.truth, *store, *flags))
            flags = store
        records = product.generations(model.barrier, "--chains", *flags)
        score = score_of(model, records, options.least_us * 1000, options.truth)
        return score.report(workload["steps"])


if __name__ == "__main__":
    sys.exit(not main(sys.argv[1:]))
