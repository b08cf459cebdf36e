"""Who was last, on real processes: two random nodes end a known gap apart, after all the others.

The truth is the replay driver's, from the machine's one true clock. A generation is left out of
its row if the machine did not place the two as asked. Unknown flags go to `lastin replay`.
"""

import argparse
import json
import random
import statistics
import sys
from collections.abc import Callable
from dataclasses import dataclass

from bench import product
from bench.figures import Table, percent, quantile
from bench.product import Json

SETTLING_STEPS = 40
OFFSET_US = 50
DRIFT_PPM = 20
RETURN_NS = 3000  # What lastin allows for an op to return.


@dataclass(frozen=True)
class Placement:
    step: int
    pair: tuple[int, int]
    gap_us: float


@dataclass(frozen=True)
class Trial:
    placement: Placement
    ready: list[list[int]]  # The true [node, ns] of the latest arrivals, latest first.
    record: Json
    by_timestamp: int
    returned: dict[int, int]  # By when the latest ops had returned.

    @property
    def later(self) -> int:
        return self.ready[0][0]

    def overtaken(self) -> bool:
        """The node that is named lost its core as its op ended, until after the later one's end."""
        named = self.record["ready_last"][0]
        noted_ns = {node: ns for node, ns in self.ready}.get(named, 0)
        return self.returned.get(named, 0) > max(self.ready[0][1], noted_ns + RETURN_NS)

    def placed(self) -> bool:
        """The right two, within a quarter of the gap or 0.5 us, but no more than half the gap."""
        (first, first_ns), (second, second_ns) = self.ready[:2]
        wanted_us = self.placement.gap_us
        error_us = abs((first_ns - second_ns) / 1e3 - wanted_us)
        allowed_us = max(min(0.5, wanted_us / 2), wanted_us / 4) or 0.5
        return {first, second} == set(self.placement.pair) and error_us <= allowed_us


RULES: dict[str, Callable[[Trial], bool]] = {
    "In `last`": lambda t: t.later in t.record["last"],
    "First in `ready_last`": lambda t: bool(t.record["ready_last"][0] == t.later),
    "Alone there": lambda t: bool(t.record["ready_last"] == [t.later]),
    "Both there": lambda t: set(t.placement.pair) <= set(t.record["ready_last"]),
    "Largest timestamp": lambda t: t.by_timestamp == t.later,
    "Tree order": lambda t: bool(t.record["waited_on"]["node"] == t.later),
}


def workload(nodes: int, placements: list[Placement], step_us: float, seed: int,
             one_clock: bool) -> Json:
    delays = [{"op": "work", "node": node, "step": place.step,
               "end_us": (place.step + 1) * step_us + later * place.gap_us}
              for place in placements for later, node in enumerate(place.pair)]
    return {
        "nodes": nodes,
        "steps": placements[-1].step + 1,
        "barriers": {"step": "all"},
        "ops": [{"name": "work", "us": 1000, "jitter_us": 1000, "arrive": "step",
                 "after": [{"barrier": "step", "lag": 1}]}],
        "delays": delays,
        "seed": seed,
        **({} if one_clock else {"clocks": {"offset_us": OFFSET_US, "drift_ppm": DRIFT_PPM}}),
    }


def run_trials(nodes: int, placements: list[Placement], step_us: float, seed: int,
               transport: str, flags: list[str]) -> list[Trial]:
    one_clock = transport == "auto"
    with product.scratch() as folder:
        store, truth = folder / "store", folder / "truth.jsonl"
        path = product.write_workload(folder, workload(nodes, placements, step_us, seed, one_clock))
        product.replay(path, "--store", store, "--truth", truth, "--transport", transport, *flags)
        lines = [json.loads(line) for line in truth.read_text().splitlines()]
        returned = {line["generation"]: dict(line["returned"]) for line in lines}
        ready = {line["generation"]: line["ready"] for line in lines}
        records = {record["generation"]: record
                   for record in product.generations("step", "--store", store)
                   if record["state"] == "saved"}
    if len(records) != len(placements):
        raise SystemExit(f"only {len(records)} of {len(placements)} generations were saved")

    # The timestamp rule reads the true times through clocks drawn as the driver draws its own.
    rng = random.Random(seed)
    clocks = [(rng.uniform(-1, 1) * OFFSET_US * 1e3, rng.uniform(-1, 1) * DRIFT_PPM * 1e-6)
              for _ in range(nodes)]

    def timestamp(arrival: list[int]) -> float:
        offset_ns, drift = clocks[arrival[0]]
        since_start_ns: int = arrival[1] - ready[0][0][1]
        return since_start_ns if one_clock else offset_ns + since_start_ns * (1 + drift)

    return [Trial(place, ready[place.step], records[place.step],
                  max(ready[place.step], key=timestamp)[0], returned[place.step])
            for place in placements[SETTLING_STEPS:]]


def report(trials: list[Trial], gaps_us: list[float]) -> bool:
    """True if no generation, placed or not, left the truly last node out of `ready_last`."""
    table = Table("Gap, us", "Scored", "Left out", *RULES, "Set size: mean, most", "Error, us")
    for gap_us in gaps_us:
        asked = [trial for trial in trials if trial.placement.gap_us == gap_us]
        scored = [trial for trial in asked if trial.placed()]
        sizes = [len(trial.record["ready_last"]) for trial in scored] or [0]
        table.row(f"{gap_us:g}", len(scored), len(asked) - len(scored),
                  *(percent(sum(map(rule, scored)), len(scored)) for rule in RULES.values()),
                  f"{statistics.fmean(sizes):.2f}, {max(sizes)}",
                  f"{quantile([t.record['error_ns'] / 1e3 for t in scored], 0.5):.1f}")
    left_out = sum(not trial.placed() for trial in trials)
    print(f"\nLeft out: {left_out} of {len(trials)} ({left_out / len(trials):.1%}).")
    missing = [trial for trial in trials if trial.later not in trial.record["ready_last"]]
    wrong = [trial for trial in missing if not trial.overtaken()]
    print(f"Another op was held up as it returned, and so ended last: {len(missing) - len(wrong)}.")
    for trial in wrong[:5]:
        print(f"Generation {trial.placement.step}: truth {trial.ready[:3]}, "
              f"ready_last {trial.record['ready_last'][:8]}, error {trial.record['error_ns']} ns")
    print(f"The truly last node is missing from `ready_last` in {len(wrong)} of all {len(trials)}.")
    return not wrong


def main(arguments: list[str]) -> bool:
    parser = argparse.ArgumentParser(prog="bench.accuracy", description=__doc__, allow_abbrev=False)
    parser.add_argument("--nodes", type=int, default=1000)
    parser.add_argument("--gaps-us", type=float, nargs="+", default=[0, 2, 5, 10, 20, 50, 200])
    parser.add_argument("--trials", type=int, default=1000, help="generations for each gap")
    parser.add_argument("--step-us", type=float, default=25_000)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--transport", choices=("udp", "auto"), default="udp",
                        help="with udp the clocks are also skewed; with auto they are one")
    options, flags = parser.parse_known_args(arguments)
    if options.nodes < 2 or options.trials < 1:
        parser.error("it takes --nodes 2 or more and --trials 1 or more")

    rng = random.Random(options.seed)
    gaps_us = options.gaps_us * options.trials
    rng.shuffle(gaps_us)
    placements = []
    for step, gap_us in enumerate([0.0] * SETTLING_STEPS + gaps_us):
        earlier, later = rng.sample(range(options.nodes), 2)
        placements.append(Placement(step, (earlier, later), gap_us))
    trials = run_trials(options.nodes, placements, options.step_us, options.seed,
                        options.transport, flags)
    return report(trials, options.gaps_us)


if __name__ == "__main__":
    sys.exit(not main(sys.argv[1:]))
