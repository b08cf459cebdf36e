"""The ocean model, the corrin generator and the demo, on real processes."""

import json
import os
import re
import statistics
import subprocess
import sys

import pytest
from conftest import BUILD, CORES, ROOT

from bench import held_up, op_logs
from bench.critical_path import StepModel

OCEAN = BUILD / "bin" / "ocean"
CORRIN = ROOT / "examples" / "corrin" / "corrin.py"
DEMO_DELAY_NS = 250e6  # As in scripts/demo.sh.


def ocean(lastin, nodes, *flags, profile="on"):
    """The last line's volume and energy, as printed."""
    words = lastin.run("run", "-n", nodes, "--profile", profile, "--", OCEAN, *flags).stdout.split()
    return words[words.index("volume") + 1], words[words.index("energy") + 1]


def test_ocean_gives_the_same_digits_whatever_the_profiler_and_the_timing(lastin):
    flags = ("--steps", 60, "--tile", 32)
    plain = ocean(lastin, 6, *flags, profile="off")
    assert ocean(lastin, 6, *flags) == plain
    assert ocean(lastin, 6, *flags, "--delay", "continuity", 4, 30, 20) == plain


@pytest.mark.parametrize("nodes, tile", [(4, 30), (9, 20)])
def test_ocean_is_one_sea_however_it_is_tiled(lastin, nodes, tile):
    first_volume, first_energy = map(float, ocean(lastin, 1, "--steps", 1, "--tile", 60))
    volume, energy = map(float, ocean(lastin, 1, "--steps", 150, "--tile", 60))
    assert volume == pytest.approx(first_volume, rel=1e-12)
    assert 0.5 * first_energy < energy < first_energy
    tiled = tuple(map(float, ocean(lastin, nodes, "--steps", 150, "--tile", tile)))
    assert tiled == pytest.approx((volume, energy), rel=1e-12)


def test_each_op_injected_into_ocean_is_the_cause(lastin):
    injected = {100: ("momentum", 5), 110: ("continuity", 0), 120: ("budget", 7)}
    delays = [word for step, (op, node) in injected.items()
              for word in ("--delay", op, node, step, 500)]
    ocean(lastin, 9, "--steps", 130, "--tile", 128, *delays)
    records = lastin.json("list", "step")
    assert [record["state"] for record in records] == ["saved"] * 130
    for step, (op, node) in injected.items():
        cause = records[step]["cause"]
        assert (cause["kind"], cause["op"], cause["node"]) == ("op", op, node)
        assert cause["excess_ns"] > 450e6


def test_corrins_delays_are_found(lastin):
    """By the nodes' own logs. Slow steps make the delays stand out on a loaded machine."""
    flags = ["--nodes", str(min(64, 8 * CORES)), "--steps", "40", "--rate", "4",
             "--delayed-share", "0.5"]
    workload = json.loads(subprocess.check_output([sys.executable, CORRIN, *flags]))
    logs = lastin.folder / "logs"
    logs.mkdir()
    lastin.run("replay", lastin.workload(workload), "--op-log", logs)
    steps = [{} for _ in range(workload["steps"])]
    for log in logs.iterdir():
        for op, step, began_ns, ended_ns in op_logs.logged_runs(log):
            steps[step][workload["ops"][op]["name"], int(log.name)] = began_ns / 1e3, ended_ns / 1e3
    model = StepModel(workload, 0)

    def lost_us(step):
        path = held_up.true_path(model, steps[step])
        began_us = max(ended_us for _, ended_us in steps[step - 1].values())
        return steps[step][path[0]][1] - began_us - sum(
            statistics.median(runs[task][1] - runs[task][0] for runs in steps) for task in path)

    records = lastin.json("list", "step", "--chains")
    assert [record["state"] for record in records] == ["saved"] * len(steps)
    verdicts = []
    for delay in workload["delays"][1:]:
        step, task = delay["step"], (delay["op"], delay["node"])
        if delay["us"] >= 60_000 and held_up.held_up(model, steps[step], task, 20_000):
            verdicts.append(held_up.verdict(records[step], task))
            # The logs do not say when the first step began.
            if step > 0 and lost_us(step) < 1.8 * delay["us"]:
                assert verdicts[-1] == "cause", (delay, lost_us(step), records[step])
    assert verdicts.count("cause") > len(verdicts) / 2 > 2, verdicts


def test_corrin_refuses_a_bad_size_in_one_line():
    result = subprocess.run([sys.executable, CORRIN, "--nodes", "2"],
                            capture_output=True, text=True)
    assert (result.returncode, result.stderr) == (2, "corrin.py: --nodes must be 3 to 65,536\n")


def excess_bounds_ns(logs):
    """The least and the most that each step can have taken beyond the usual, by the nodes' logs.
    A trigger comes after every node's end of its step, and before any begins the next."""
    began, *steps, ended = zip(*(
        [tuple(map(int, line.split())) for line in log.read_text().splitlines()] for log in logs))
    earliest = [*min(began), *(max(end for _, end in step) for step in steps)]
    latest = [*(min(start for start, _ in step) for step in steps), *min(ended)]
    usual_ns = statistics.median(b - a for a, b in zip(earliest, earliest[1:]))
    return [(earliest[n + 1] - latest[n] - usual_ns, latest[n + 1] - earliest[n] - usual_ns)
            for n in range(len(steps))]


def test_the_demo_explains_the_injected_step(lastin):
    (lastin.folder / "bin").symlink_to(BUILD / "bin")
    demo = lastin.spawn(ROOT / "scripts" / "demo.sh", lastin.folder,
                        env={**os.environ, "OCEAN_STEP_LOG": "steps-"})
    out, err = demo.communicate(timeout=120)
    assert demo.returncode == 0, err
    least_ns, most_ns = zip(*excess_bounds_ns(lastin.folder.glob("steps-*")))
    step, words = re.search(r"\$ lastin why step (\d+) --run ocean (.*)", out, re.DOTALL).groups()
    # On a loaded machine another step can lose as much, or that step as much again.
    assert "momentum" in words if step == "170" else most_ns[int(step)] > least_ns[170] / 2, out
    [record] = lastin.json("why", "step", 170, "--store", "demo-data")
    cause = record["cause"] if most_ns[170] < 1.8 * DEMO_DELAY_NS else next(
        one for one in record["causes"] if (one["kind"], one["op"]) == ("op", "momentum"))
    delayed, *before = record["chain"][cause["link"]:]
    for link in (cause, delayed):
        assert (link["op"], link["node"]) == ("momentum", 5)
    # The program's thread can be kept from its core, and spawn the op after the step has begun.
    assert {(link["op"], link["node"]) for link in before} == (
        {("(main)", 5)} if delayed["delayed_by"] == "spawn" else set())
    assert "$ lastin why step 120 --run channel " in out
    [storm] = lastin.json("why", "step", 120, "--run", "channel", "--store", "demo-data")
    assert any(cause["node"] == 3 and frame["function"] == "convective_adjustment"
               for cause in storm["causes"] for frame in cause["stack"]), storm
