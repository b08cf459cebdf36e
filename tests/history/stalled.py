"""Judges simulated runs on crowded machines, by the checks that need no truth:
`python3 -m tests.history.stalled solver|tasks FIRST COUNT` takes that many seeds."""

import random
import subprocess
import sys
import tempfile
from functools import partial

from . import check, check_records, check_solvers, recorders, solvers
from .events import BUILD, Log, load
from .simulated import judge_seeds

CHECKS = [check_records.records_are_well_formed, check_records.chains_are_whole,
          check_records.causes_are_their_links, check_records.summaries_match_the_records,
          check_records.totals_charge_only_lost_time, check_solvers.steps_are_their_generations]


def record_solver(log, seed):
    store, work_ns = ["--store", log.folder / "store"], 400_000
    subprocess.run([BUILD / "bin/fill_stalled", *store, f"--seed={seed}", f"--work-ns={work_ns}"],
                   check=True, cwd=log.folder)
    log.add("run", run="solver", work_ns=work_ns, files=[], ended=0)
    log.add("calls", run="solver", barrier="world", node=0, left=[])
    recorders.audit(log, store, [("solver", barrier) for barrier in solvers.BARRIERS])


def record_tasks(log, seed):
    """Like witness.cpp. A stall strikes one node or several at once."""
    dice, store = random.Random(seed), ["--store", log.folder / "store"]

    def between(least, most):
        return least * (most / least) ** dice.random()

    nodes, steps = dice.randint(3, 10), int(between(100, 5000))
    share, longest_us = between(0.01, 0.8), between(2e3, 1e5)
    delays = [{"op": "work", "node": step // 10 % nodes, "step": step, "us": 30_000}
              for step in range(5, steps, 10)]
    for step in dice.sample(range(steps), int(share * steps)):
        us, struck = between(100, longest_us), dice.choice([0.3, 0.9])
        delays += [{"op": dice.choice(["work"] * 5 + ["note"]), "node": node, "step": step,
                    "us": round(between(us / 3, us), 3)}
                   for node in range(nodes) if dice.random() < struck]
    for first in dice.sample(range(steps), dice.randint(0, 3)):
        spell, us, struck = [first, dice.randrange(first, steps)], between(100, 2e4), dice.random()
        delays += [{"op": "work", "node": node, "step": spell, "us": int(between(us / 2, us))}
                   for node in range(nodes) if dice.random() < 2 * struck]
    faults = [{"kind": dice.choice(["pause", "cut"]), "node": dice.randrange(nodes),
               "at_us": dice.randrange(steps * recorders.STEP_US), "us": int(between(1e5, 4e6))}
              for _ in range(dice.randint(0, 3))]
    pause_us = int(between(500, 50_000))
    recorders.replay(log, store, "tasks", {
        "nodes": nodes, "steps": steps, "seed": seed, "delays": delays,
        "barriers": {"step": "all", "side": "all"},
        "clocks": dice.choice([{}, {"offset_us": 5000, "drift_ppm": 50}]),
        "ops": [{"name": "work", "us": recorders.STEP_US, "jitter_us": int(between(20, 1000)),
                 "after": [{"barrier": "step", "lag": 1}], "arrive": "step"},
                {"name": "note", "us": 2, "jitter_us": 2, "after": [{"op": "work"}]},
                {"name": "sum", "us": 1, "every": 10, "after": [{"op": "work"}], "arrive": "side"}],
        "simulation": {
            "nodes_per_host": dice.choice([2, 32]), "faults": faults,
            "links": {"jitter_us": int(between(1, 300)), "loss_percent": dice.choice([0, 0, 2])},
            "pauses": {"up_to_us": pause_us, "every_us": int(pause_us * between(5, 200))}},
    }, simulate=True)
    recorders.audit(log, store, [("tasks", "step"), ("tasks", "side")])


def judge_seed(record, seed):
    with tempfile.TemporaryDirectory() as folder:
        record(Log(folder), seed)
        return check.judge(load(folder), CHECKS)


if __name__ == "__main__":
    recorder = {"solver": record_solver, "tasks": record_tasks}[sys.argv[1]]
    sys.exit(judge_seeds(partial(judge_seed, recorder), *map(int, sys.argv[2:4])))
