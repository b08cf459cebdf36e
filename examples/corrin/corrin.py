#!/usr/bin/env python3
"""Writes the reference workload, a coupled climate model, as a file for `lastin replay`.

Ocean, atmosphere and ice nodes each compute, exchange halos with their neighbours and finish the
step at the one barrier `step`. One node is always slow, and a few steps hold an injected delay.
"""

import argparse
import itertools
import json
import random
import sys
from dataclasses import dataclass
from typing import Any

Json = dict[str, Any]

# Lengths are shares of the step, so that the model keeps its shape at any rate.
JITTER = 0.004
SLOW_NODE_EXTRA = 0.04
DELAY_RANGE = (0.08, 0.6)
MAX_DELAYS = 1_000_000


@dataclass(frozen=True)
class Component:
    name: str
    share_of_nodes: float
    ops: dict[str, float]  # Compute, halo exchange and update, each with its length.
    coupled_to: str | None = None  # The update also needs this op of another component.


# The ocean sets the pace: with its slow node and jitter it fills the step. The others have slack,
# which hides the smaller delays there.
COMPONENTS = (
    Component("ocean", 0.625, {"advect": 0.56, "ocean_halo": 0.04, "correct": 0.35}),
    Component("atmos", 0.25, {"radiation": 0.5, "atmos_halo": 0.04, "dynamics": 0.3}, "ocean_halo"),
    Component("ice", 0.125, {"thermo": 0.3, "ice_halo": 0.04, "drift": 0.15}, "atmos_halo"),
)


def split_nodes(nodes: int) -> dict[str, tuple[int, int]]:
    """Each component's inclusive range. The ocean takes what rounding leaves."""
    sizes = [max(1, int(nodes * component.share_of_nodes)) for component in COMPONENTS[1:]]
    ends = list(itertools.accumulate([0, nodes - sum(sizes), *sizes]))
    return {c.name: (ends[i], ends[i + 1] - 1) for i, c in enumerate(COMPONENTS)}


def component_ops(component: Component, step_us: float) -> list[Json]:
    compute, halo, _ = component.ops
    coupling = [{"op": component.coupled_to, "offset": 0}] if component.coupled_to else []
    waits: list[list[Json]] = [
        [{"barrier": "step", "lag": 1}],
        [{"op": compute}, {"op": compute, "offset": 1}, {"op": compute, "offset": -1}],
        [{"op": halo}, {"op": halo, "offset": 1}, *coupling],
    ]
    ops: list[Json] = [
        {"name": name, "on": component.name, "us": round(share * step_us, 3),
         "jitter_us": round(JITTER * step_us, 3), "after": after}
        for (name, share), after in zip(component.ops.items(), waits)
    ]
    ops[-1]["arrive"] = "step"
    return ops


def injected_delays(groups: dict[str, tuple[int, int]], steps: int, step_us: float,
                    delayed_share: float, rng: random.Random) -> list[Json]:
    ops_of = {node: list(c.ops) for c in COMPONENTS
              for node in range(groups[c.name][0], groups[c.name][1] + 1)}
    slow_node = rng.randint(*groups["ocean"])
    delays: list[Json] = [{"op": ops_of[slow_node][0], "node": slow_node, "step": [0, steps - 1],
                           "us": round(SLOW_NODE_EXTRA * step_us, 3)}]
    count = min(round(steps * delayed_share), MAX_DELAYS - 1)
    by_rank = rng.sample(list(ops_of), len(ops_of))
    zipf = [rank ** -1.5 for rank in range(1, len(by_rank) + 1)]
    for step, node in zip(sorted(rng.sample(range(steps), count)),
                          rng.choices(by_rank, zipf, k=count)):
        delays.append({"op": rng.choice(ops_of[node]), "node": node, "step": step,
                       "us": round(rng.uniform(*DELAY_RANGE) * step_us, 3)})
    return delays


def workload(nodes: int, steps: int, rate: float = 40, work: str = "sleep",
             offset_us: float = 50, drift_ppm: float = 20, delayed_share: float = 0.05,
             seed: int = 1) -> Json:
    step_us = 1e6 / rate
    groups = split_nodes(nodes)
    return {
        "nodes": nodes,
        "steps": steps,
        "work": work,
        "groups": groups,
        "barriers": {"step": "all"},
        "ops": [op for component in COMPONENTS for op in component_ops(component, step_us)],
        "delays": injected_delays(groups, steps, step_us, delayed_share, random.Random(seed)),
        "clocks": {"offset_us": offset_us, "drift_ppm": drift_ppm},
        "seed": seed,
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--nodes", type=int, default=64, help="3 to 65,536")
    parser.add_argument("--steps", type=int, default=400, help="how long the run is")
    parser.add_argument("--rate", type=float, default=40, help="steps a second")
    parser.add_argument("--work", choices=["sleep", "spin"], default="sleep",
                        help="how ops spend their time; spin needs a core a node")
    parser.add_argument("--offset-us", type=float, default=50, help="largest clock offset")
    parser.add_argument("--drift-ppm", type=float, default=20, help="largest clock rate error")
    parser.add_argument("--delayed-share", type=float, default=0.05,
                        help="share of the steps that hold a delay")
    parser.add_argument("--seed", type=int, default=1, help="seeds delays, jitter and clocks")
    options = parser.parse_args()
    for holds, rule in (
        (3 <= options.nodes <= 65_536, "--nodes must be 3 to 65,536"),
        (options.steps >= 1, "--steps must be 1 or more"),
        (0 < options.rate <= 1e6, "--rate must be above 0 and at most 1,000,000"),
        (0 <= options.delayed_share <= 1, "--delayed-share must be 0 to 1"),
        (0 <= options.offset_us <= 1e9, "--offset-us must be 0 to 1,000,000,000"),
        (0 <= options.drift_ppm <= 500, "--drift-ppm must be 0 to 500"),
    ):
        if not holds:
            parser.exit(2, f"{parser.prog}: {rule}\n")
    json.dump(workload(**vars(options)), sys.stdout)
    print()


if __name__ == "__main__":
    main()
