"""Draws task graphs that nobody tuned to, each of which fills a step of a given length."""

import itertools
import random

from bench.product import Json

JITTER = 0.004  # Of the step.
FROM_BARRIER: list[Json] = [{"barrier": "step", "lag": 1}]


def _neighbours(op: str, nodes: int, rng: random.Random) -> list[Json]:
    """A stencil's, near or far, or no message at all."""
    reach = rng.choice((1, 7, round(nodes ** 0.5), nodes // 2))
    offsets = rng.choice(((), (reach,), (reach, -reach), (1, -1, reach, -reach)))
    return [{"op": op}, *({"op": op, "offset": offset} for offset in sorted(set(offsets)))]


def workload(nodes: int, steps: int, rate: float, work: str, seed: int) -> Json:
    """A line of three to seven ops, and up to two short ones beside it."""
    rng = random.Random(seed)
    step_us = 1e6 / rate
    line = [f"phase{index}" for index in range(rng.randint(3, 7))]
    beside = [f"aside{index}" for index in range(rng.randint(0, 2))]
    weights = {**{name: rng.uniform(1, 5) for name in line}, **dict.fromkeys(beside, 0.5)}
    after = {line[0]: FROM_BARRIER, **dict.fromkeys(beside, FROM_BARRIER)}
    for earlier, name in itertools.pairwise(line):
        after[name] = _neighbours(earlier, nodes, rng)
    ops: list[Json] = [
        {"name": name, "us": round(0.95 * step_us * weight / sum(weights.values()), 3),
         "jitter_us": round(JITTER * step_us, 3), "after": after[name]}
        for name, weight in weights.items()]
    ops[len(line) - 1]["arrive"] = "step"
    delays = [{"op": rng.choice(line), "node": rng.randrange(nodes), "step": step,
               "us": round(rng.uniform(0.1, 0.6) * step_us, 3)}
              for step in rng.sample(range(steps), steps // 20)]
    return {"nodes": nodes, "steps": steps, "work": work, "barriers": {"step": "all"}, "ops": ops,
            "delays": delays, "seed": seed}
