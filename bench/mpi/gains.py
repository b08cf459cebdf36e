"""Generates coupled models with one slow rank, and records each on real processes. Then mends that
rank, or takes one component's work away, and holds what a plain run gains against the promise."""

import argparse
import random
import statistics
import sys
from collections.abc import Iterator
from dataclasses import dataclass, replace
from pathlib import Path

from bench import product
from bench.figures import Table
from bench.mpi import jobs

SHAPES = {"Side by side": ("world", "roots", "coupler"),
          "In sequence": ("turns", "relay"),
          "Output server": ("blocking", "buffered")}


@dataclass(frozen=True)
class Component:
    ranks: int
    steps: int  # In a turn. A coupler or a server has none.
    work_us: int


@dataclass(frozen=True)
class Model:
    """See coupled.c."""

    coupling: str
    turns: int
    slow_rank: int
    slowness: float
    components: tuple[Component, ...]

    @staticmethod
    def generate(shape: str, seed: int, seconds: float) -> "Model":
        draw = random.Random(f"{shape} {seed}")
        coupling = SHAPES[shape][seed % len(SHAPES[shape])]
        if shape == "Output server":
            models = [Component(draw.randint(2, 3), 10, draw.randint(50_000, 120_000))]
            others = [Component(1, 0, draw.randint(50_000, 180_000))]
        else:
            sizes = draw.choice(((2, 1), (2, 2), (1, 3), (2, 1, 1), (1, 2, 2), (2, 2, 2)))
            models = [Component(ranks, draw.randint(1, 4), draw.randint(15_000, 45_000))
                      for ranks in sizes]
            others = [Component(1, 0, draw.randint(1_000, 6_000))] if coupling == "coupler" else []
        work_us = [model.work_us for model in models + others]
        turn_us = sum(work_us) if shape == "In sequence" else max(work_us)
        # A component's only rank has no peer to be slower than.
        has_peers = [model.ranks > 1 for model in models for _ in range(model.ranks)]
        return Model(coupling, round(1e6 * seconds / turn_us),
                     draw.choice([rank for rank, has in enumerate(has_peers) if has]),
                     draw.randint(10, 110) / 100, (*models, *others))

    def first_rank(self, index: int) -> int:
        return sum(one.ranks for one in self.components[:index])

    def mendings(self) -> Iterator[tuple[str, int, "Model"]]:
        """What is mended, its first rank, and the model that results."""
        yield "rank", self.slow_rank, replace(self, slowness=0)
        for index, one in enumerate(self.components):
            parts = list(self.components)
            parts[index] = replace(one, work_us=0)
            yield "component", self.first_rank(index), replace(self, components=tuple(parts))

    def elapsed_s(self, program: Path, *wrapper: object) -> float:
        """By the program's own clock."""
        return float(product.json_result(
            *wrapper, *jobs.OPENMPI.launcher(), "--mca", "mpi_yield_when_idle", 1,
            "--mca", "pml", "ob1", "--mca", "btl", "self,vader",
            "-n", self.first_rank(len(self.components)),
            program, self.coupling, self.turns, self.slow_rank, self.slowness,
            *(number for one in self.components for number in (one.ranks, one.steps, one.work_us))
        )["elapsed_s"])


def promises_s(store: Path) -> dict[tuple[str, int], float]:
    def rows(*words: object) -> Iterator[product.Json]:
        return product.json_lines(product.program("lastin"), *words, "--json", "--store", store)

    return {
        **{("rank", row["node"]): row["gain_ns"] / 1e9 for row in rows("top", "--by", "rank")},
        **{("component", int(row["ranks"].split("-")[0])): row["gain_ns"] / 1e9
           for row in rows("profile", "--by", "component")}}


def is_near(said_s: float, gained_s: float, elapsed_s: float) -> bool:
    return abs(said_s - gained_s) <= max(gained_s / 5, elapsed_s / 50)


def trial(model: Model, program: Path, rounds: int) -> Iterator[tuple[str, bool]]:
    """Whether each promise held. The control mends nothing, and is promised nothing."""
    with product.scratch() as store:
        model.elapsed_s(program, product.program("lastin"), "mpi", "--store", store, "--")
        said_s = promises_s(store)
    mendings = [("control", 0, model), *model.mendings()]
    variants = [model, *(mended for _, _, mended in mendings)]
    runs_s = [[one.elapsed_s(program) for one in variants] for _ in range(rounds)]
    before_s, *after_s = [float(statistics.median(one)) for one in zip(*runs_s)]
    for (kind, rank, _), mended_s in zip(mendings, after_s):
        promise_s = said_s.get((kind, rank), 0)
        near = is_near(promise_s, before_s - mended_s, before_s)
        if not near:
            print(f"{kind} at {rank}: promised {promise_s:.3f} s, gained {before_s - mended_s:.3f}",
                  f"of {before_s:.3f}, in {model}", file=sys.stderr)
        yield kind, near


def main(arguments: list[str]) -> bool:
    parser = argparse.ArgumentParser(prog="bench.mpi.gains", description=__doc__)
    parser.add_argument("--first-seed", type=int, default=100)
    parser.add_argument("--seeds", type=int, default=10, help="of each shape")
    parser.add_argument("--seconds", type=float, default=2, help="of a run with no slow rank")
    parser.add_argument("--rounds", type=int, default=1, help="plain runs, whose median counts")
    options = parser.parse_args(arguments)

    table = Table("Components", "Gains of ranks", "Of components", "Control")
    held = []
    with product.scratch() as folder:
        program = jobs.OPENMPI.build(Path(__file__).with_name("coupled.c"), folder)
        for shape in SHAPES:
            found: dict[str, list[bool]] = {"rank": [], "component": [], "control": []}
            for seed in range(options.first_seed, options.first_seed + options.seeds):
                model = Model.generate(shape, seed, options.seconds)
                for kind, near in trial(model, program, options.rounds):
                    found[kind].append(near)
            table.row(shape, *(f"{sum(hits)} of {len(hits)}" for hits in found.values()))
            held += found["rank"] + found["component"]
    return sum(held) >= 0.9 * len(held)


if __name__ == "__main__":
    sys.exit(not main(sys.argv[1:]))
