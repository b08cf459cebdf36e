"""Where the time of corrin's steps goes on one machine, by the nodes' own logs and the kernel.

A step lasts from one last arrival to the next. No time here is read from lastin's records.
Flags that are not known here go to `lastin replay`.
"""

import argparse
import random
import sys
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path

import numpy as np
import numpy.typing as npt
import psutil

from bench import product, reading
from bench.critical_path import StepModel
from bench.product import Json
from examples.corrin import corrin

Times = npt.NDArray[np.float64]
PHASES = ("compute", "halo", "update")  # Each node's ops, in order.
SAMPLE_EVERY_S = 3


class Usage:
    """The kernel's counters, by when they were read."""

    def __init__(self) -> None:
        self.samples: list[tuple[float, float, dict[str, float]]] = []

    def sample(self, launcher: int) -> None:
        began_s = time.monotonic()
        if self.samples and began_s < self.samples[-1][1] + SAMPLE_EVERY_S:
            return
        counts = Counter({f"cores_{name}": ticks for name, ticks in
                          psutil.cpu_times()._asdict().items()})
        with suppress(psutil.Error, OSError):
            for process in psutil.Process(launcher).children(recursive=True):
                who = "nodes" if process.name().startswith("lastin-n") else "collectors"
                for file in Path(f"/proc/{process.pid}/task").glob("*/schedstat"):
                    ran_ns, queued_ns, turns = map(int, file.read_text().split())
                    counts.update({f"{who}_running": ran_ns / 1e9, f"{who}_queued": queued_ns / 1e9,
                                   f"{who}_turns": turns})
                counts.update({f"{who}_disk_bytes": process.io_counters().write_bytes})
            self.samples.append((began_s, time.monotonic(), dict(counts)))

    def a_second(self, from_s: float, to_s: float) -> dict[str, float]:
        inside = [((began_s + ended_s) / 2, counts) for began_s, ended_s, counts in self.samples
                  if from_s < began_s and ended_s < to_s]
        if len(inside) < 2:
            raise SystemExit("the run ended before the kernel was read twice: give more --steps")
        (first_s, first), (last_s, last) = inside[0], inside[-1]
        return {name: (last[name] - first[name]) / (last_s - first_s) for name in last}


class Steps:
    """Times in ms, by step, node and phase. All but `ends` count from the step's start."""

    def __init__(self, workload: Json, logs: Path) -> None:
        nodes, steps = workload["nodes"], workload["steps"]
        runs = np.stack([np.fromfile(logs / str(node), np.int64).reshape(steps, len(PHASES), 4)
                         for node in range(nodes)], axis=1)
        self.ends: Times = runs[..., 3].max(axis=(1, 2)) / 1e6
        self.first_op_ms = float(runs[..., 2].min() / 1e6)
        self.began, self.ended = (runs[1:, ..., column] / 1e6 - self.ends[:-1, None, None]
                                  for column in (2, 3))

        ops = workload["ops"]
        phase_of = {op["name"]: index % len(PHASES) for index, op in enumerate(ops)}
        model = StepModel(workload, 0)
        self.waits = {(node, phase_of[op]): [(other, phase_of[name]) for name, other in waits]
                      for (op, node), waits in model.waits.items()}
        usual = np.array([(op["us"] + op["jitter_us"] / 2) / 1e3 for op in ops])[runs[1:, ..., 0]]
        self.delays = np.zeros_like(usual)
        for step in range(1, steps):
            for delay in model.delays_in(step):
                self.delays[step - 1, delay.task[1], phase_of[delay.task[0]]] = delay.ns / 1e6
        self.asked = usual + self.delays

    def awaited(self, ended: Times, phase: int) -> Times:
        """When the last of the ops that each node's phase waits for had ended."""
        return np.stack([np.max([ended[:, other, its] for other, its in self.waits[node, phase]]
                                or [np.zeros(len(ended))], axis=0)
                         for node in range(ended.shape[1])], axis=1)

    def limit(self) -> float:
        """The mean longest path, with a core for each node and messages that take no time."""
        ended = np.zeros_like(self.asked)
        for phase in range(len(PHASES)):
            # One component's update awaits another's halo, so no phase awaits its own.
            ended[..., phase] = self.awaited(ended, phase) + self.asked[..., phase]
        return float(ended.max(axis=(1, 2)).mean())

    def shares(self) -> dict[str, float]:
        """Of all nodes' time, until nine in ten have arrived."""
        until = np.quantile(self.ended[..., -1], 0.9, axis=1)[:, None]
        spent: dict[str, float] = {}
        at = np.zeros_like(self.ended[..., 0])

        def spend(what: str, to: Times) -> None:
            nonlocal at
            to = np.clip(to, at, until)
            spent[what] = spent.get(what, 0) + float((to - at).sum())
            at = to

        for phase in range(len(PHASES)):
            began, ended = self.began[..., phase], self.ended[..., phase]
            spend("waiting for a neighbour's op", self.awaited(self.ended, phase))
            spend("waiting for its message" if phase else "waiting for the trigger", began)
            spend("in ops, as asked", np.minimum(began + self.asked[..., phase], ended))
            spend("in ops, woken late", ended)
        spend("arrived, waiting for the others", at + np.inf)
        return {what: ms / sum(spent.values()) for what, ms in spent.items()}

    def last_path(self, step: int) -> dict[str, float]:
        """What the path to the last arrival held beyond its ops' usual lengths."""
        began, ended = self.began[step], self.ended[step]
        lost = dict.fromkeys(("more work", "woken late", "messages", "the trigger"), 0.0)
        task = int(ended[:, -1].argmax()), len(PHASES) - 1
        while True:
            lost["more work"] += self.delays[step][task]
            lost["woken late"] += ended[task] - began[task] - self.asked[step][task]
            if not self.waits[task]:
                return {**lost, "the trigger": began[task]}
            awaited = max(self.waits[task], key=lambda one: float(ended[one]))
            lost["messages"] += began[task] - ended[awaited]
            task = awaited


def show(name: str, figures: object) -> None:
    print(f"{name}: {figures}", flush=True)


def joined(figures: Times) -> str:
    return ", ".join(f"{figure:.1f}" for figure in figures)


def show_steps(steps: Steps) -> None:
    lengths = np.diff(steps.ends)
    show("Step, ms: limit, mean, median, p99",
         joined(np.array([steps.limit(), lengths.mean(), *np.quantile(lengths, [0.5, 0.99])])))
    for phase, times in (("release", steps.began[..., 0]),
                         *zip(PHASES, np.moveaxis(steps.ended, 2, 0))):
        show(f"{phase} done by half, 90%, all",
             joined(np.median(np.quantile(times, [0.5, 0.9, 1], axis=1), axis=1)))
    show("Up to 90%", "; ".join(f"{what} {share:.1%}" for what, share in steps.shares().items()))
    paths = [steps.last_path(step) for step in range(len(lengths))]
    largest = Counter(max(path, key=path.__getitem__) for path in paths)
    show("The last one's path, mean ms (steps in which it is the most)", "; ".join(
        f"{what} {np.mean([path[what] for path in paths]):.1f} ({largest[what]})"
        for what in paths[0]))


def main(arguments: list[str]) -> bool:
    parser = argparse.ArgumentParser(prog="bench.phases", description=__doc__, allow_abbrev=False)
    parser.add_argument("--nodes", type=int, default=4096)
    parser.add_argument("--steps", type=int, default=400)
    parser.add_argument("--rate", type=float, default=40)
    parser.add_argument("--profile", choices=["on", "off"], default="on")
    options, flags = parser.parse_known_args(arguments)
    workload = corrin.workload(options.nodes, options.steps, options.rate)
    usage = Usage()
    with product.scratch() as folder:
        (logs := folder / "logs").mkdir()
        path, store = product.write_workload(folder, workload), folder / "store"
        launched_s = time.monotonic()
        result = product.replay(path, "--op-log", logs, "--store", store, "--profile",
                                options.profile, *flags, meanwhile=usage.sample)
        ended_s = time.monotonic()
        steps = Steps(workload, logs)
        first_s, last_s = steps.first_op_ms / 1e3, steps.ends[-1] / 1e3
        show("Start, steps and end, s",
             joined(np.diff([launched_s, first_s, last_s, ended_s])))
        show_steps(steps)
        show("A second", "; ".join(f"{name} {rate:,.2f}" for name, rate in
                                   usage.a_second(first_s, last_s).items() if rate))
        if options.profile == "off":
            return True
        whys_ms = [1e3 * reading.measure(store, ["why", "step", str(step)]).seconds
                   for step in random.choices(range(options.steps), k=300)]
    show("`why`, ms: median, p99", joined(np.quantile(whys_ms, [0.5, 0.99])))
    show("Saved", f"{result['saved']} of {options.steps}")
    return bool(result["saved"] == options.steps)


if __name__ == "__main__":
    sys.exit(not main(sys.argv[1:]))
