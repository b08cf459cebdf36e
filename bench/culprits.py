#!/usr/bin/env python3
"""Holds `top` against the truth: a random workload is simulated again with each culprit mended."""

import argparse
import json
import random
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

Json = dict[str, Any]
STEPS = 400
FAULTS = ("spikes", "at_once", "graded", "spell", "component", "output", "drift")


@dataclass
class Verdict:
    gains_ns: dict[Any, int]  # By culprit: a node's number, or the name of an op on all nodes.
    charged_ns: dict[Any, int]
    first: Any  # In the ranking.
    profile_error: float

    def undercharged(self) -> list[Any]:
        """Beyond what the clocks' rates and the baselines' resolution leave uncertain."""
        return [who for who, gain in self.gains_ns.items()
                if gain > 1.02 * self.charged_ns.get(who, 0) + 100_000]

    def leader(self) -> Any:
        """The culprit whose gain is half as large again as any other's, or None."""
        first, *rest = sorted(self.gains_ns, key=self.gains_ns.__getitem__, reverse=True)
        clear = all(self.gains_ns[first] >= 1.5 * self.gains_ns[who] for who in rest)
        return first if clear and self.gains_ns[first] > 0 else None

    def leader_is_first(self) -> bool:
        return bool(self.first == self.leader())


def healthy(seed: int) -> Json:
    """A coupled model, whose last quarter of the nodes has a little less to do than the rest."""
    draw = random.Random(seed)
    nodes, jitter_us = draw.choice((8, 16, 48)), draw.choice((10, 100, 400))
    start = [{"barrier": "step", "lag": 1}]
    return {
        "nodes": nodes, "steps": STEPS, "seed": seed, "barriers": {"step": "all"},
        "groups": {"ocean": [0, nodes * 3 // 4 - 1], "air": [nodes * 3 // 4, nodes - 1]},
        "ops": [
            {"name": "advect", "on": "ocean", "us": 8000, "jitter_us": jitter_us, "after": start},
            {"name": "halo", "on": "ocean", "us": 500,
             "after": [{"op": "advect", "offset": offset} for offset in (-1, 0, 1)]},
            {"name": "output", "on": "ocean", "us": 300, "every": 50, "after": [{"op": "halo"}]},
            {"name": "correct", "on": "ocean", "us": 4000, "jitter_us": jitter_us / 4,
             "arrive": "step", "after": [{"op": "halo"}, {"op": "output"}]},
            {"name": "radiation", "on": "air", "us": 12000, "jitter_us": jitter_us,
             "arrive": "step", "after": start}],
        "delays": []}


def draw_faults(seed: int, nodes: int, kind: str | None = None) -> dict[Any, list[Json]]:
    """Each culprit's delays. That kind of fault, or the seed's own, comes with a random other."""
    draw = random.Random(~seed)
    ocean = range(nodes * 3 // 4)
    culprits: dict[Any, list[Json]] = {}

    def slow(node: int, op: str, step: Any, us: float, who: Any = None) -> None:
        culprits.setdefault(who or node, []).append(
            {"op": op, "node": node, "step": step, "us": round(us)})

    for fault in (kind or FAULTS[seed % len(FAULTS)], draw.choice(FAULTS)):
        node, first = draw.choice(ocean), draw.randrange(STEPS - 100)
        if fault == "spikes":
            for step in draw.sample(range(STEPS), draw.randint(1, 20)):
                slow(node, "advect", step, draw.uniform(2000, 30_000))
        elif fault == "at_once":
            for node in draw.sample(ocean, 3):
                slow(node, draw.choice(("advect", "correct")), [first, first + 99],
                     draw.uniform(1000, 5000))
        elif fault == "graded":
            most_us = draw.uniform(300, 4000)
            for place, node in enumerate(draw.sample(ocean, 5)):
                slow(node, "advect", [0, STEPS - 1], most_us * (place + 1) / 5)
        elif fault == "most":
            most_us = draw.uniform(300, 4000)
            for node in draw.sample(ocean, draw.randrange(len(ocean) // 2, len(ocean))):
                slow(node, "advect", [0, STEPS - 1], most_us * draw.uniform(0.8, 1))
        elif fault == "spell":
            slow(node, "advect", [first, draw.randrange(first + 50, STEPS)], draw.uniform(200, 900))
        elif fault == "component":
            slow(draw.randrange(len(ocean), nodes), "radiation", [0, STEPS - 1],
                 draw.uniform(1000, 4000))
        elif fault == "output":
            slow(node, "output", [0, STEPS - 1], draw.uniform(10_000, 100_000))
        else:
            more_us = draw.uniform(5, 20)
            for node in ocean:
                for step in range(STEPS // 2, STEPS):
                    slow(node, "correct", step, more_us * (step - STEPS // 2), "correct")
    return culprits


def call(lastin: Path, folder: str, *words: str) -> list[Json]:
    done = subprocess.run([lastin, *words, "--json"], cwd=folder, check=True, text=True,
                          capture_output=True, timeout=120)
    return [json.loads(line) for line in done.stdout.splitlines()]


def elapsed_ns(lastin: Path, folder: str, workload: Json, profile: str) -> int:
    Path(folder, "workload.json").write_text(json.dumps(workload))
    call(lastin, folder, "replay", "workload.json", "--simulate", "--truth", "truth",
         "--profile", profile)
    return int(json.loads(Path(folder, "truth").read_text().splitlines()[-1])["ready"][0][1])


def judge(lastin: Path, seed: int, kind: str | None = None) -> Verdict:
    workload = healthy(seed)
    culprits = draw_faults(seed, workload["nodes"], kind)
    with tempfile.TemporaryDirectory() as folder:
        def without(mended: Any, profile: str = "off") -> int:
            delays = [one for who, its in culprits.items() if who != mended for one in its]
            return elapsed_ns(lastin, folder, {**workload, "delays": delays}, profile)

        whole_ns = without(None)
        gains_ns = {who: whole_ns - without(who) for who in culprits}
        without(None, "on")
        rows = call(lastin, folder, "top", "--by", "node", "--limit", "100")
        charged_ns = {row["node"]: row["lost_ns"] for row in rows}
        first = rows[0]["node"] if rows else None
        if "correct" in culprits:
            charged_ns["correct"] = sum(row["lost_ns"] for row in call(
                lastin, folder, "top", "--by", "op")) - sum(charged_ns.values())
            # No table has both an op and a node, so its figure is held against theirs.
            if all(charged_ns["correct"] > row["gain_ns" if row["node"] in culprits else "lost_ns"]
                   for row in rows):
                first = "correct"
        profile_ns = sum(row["path_ns"] for row in call(lastin, folder, "profile"))
    return Verdict(gains_ns, charged_ns, first, abs(profile_ns / whole_ns - 1))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("lastin", type=Path)
    parser.add_argument("--seeds", type=int, default=200)
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--jobs", type=int, default=8)
    parser.add_argument("--fault", choices=(*FAULTS, "most"),
                        help="give each workload this one; `most` slows half the nodes or more")
    flags = parser.parse_args()
    seeds = range(flags.first_seed, flags.first_seed + flags.seeds)
    with ThreadPoolExecutor(flags.jobs) as pool:
        verdicts = list(pool.map(
            lambda seed: judge(flags.lastin.resolve(), seed, flags.fault), seeds))
    led = [verdict for verdict in verdicts if verdict.leader() is not None]
    for seed, verdict in zip(seeds, verdicts):
        if verdict.undercharged() or (verdict in led and not verdict.leader_is_first()):
            print(f"seed {seed}, gained and charged in ms:",
                  {who: (gain / 1e6, verdict.charged_ns.get(who, 0) / 1e6)
                   for who, gain in verdict.gains_ns.items()})
    print(json.dumps({
        "culprits": sum(len(verdict.gains_ns) for verdict in verdicts),
        "undercharged": sum(len(verdict.undercharged()) for verdict in verdicts),
        "clear_leaders": len(led), "ranked_first": sum(map(Verdict.leader_is_first, led)),
        "worst_profile_error": max(verdict.profile_error for verdict in verdicts)}))


if __name__ == "__main__":
    main()
