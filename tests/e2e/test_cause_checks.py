"""The fault tests' check of causes passes a true pair, and none that is off by a little."""

import json
from types import SimpleNamespace

import pytest

from tests.history.check_records import causes_are_their_links
from tests.history.history import Answer

KEY = "run", "step"
STEP = 240


def holds(record):
    answer = Answer(KEY, record["generation"], "saved", 0, 0, json.dumps(record), "why")
    history = SimpleNamespace(finals={KEY: {answer.generation: answer}}, is_mpi=lambda run: False)
    return all(held for held, _ in causes_are_their_links(history))


@pytest.mark.parametrize("folded", [False, True])
@pytest.mark.parametrize("delayed_runs", [1, 3, 12])
def test_a_pair_of_causes_is_the_sum_of_its_runs(lastin, folded, delayed_runs):
    delays = [{"op": "advect", "node": node, "step": STEP - 35 + run,
               "us": 20_000 + 10_000 * (node == 2)}
              for run in range(delayed_runs) for node in range(4)]
    lastin.run("replay", lastin.workload({
        "nodes": 4, "steps": STEP + 1, "barriers": {"step": "all"}, "delays": delays,
        "simulation": {"ring_ops": 16 if folded else 1024},
        "ops": [{"name": "advect", "us": 10_000,
                 "after": [{"op": "advect", "lag": 1}, {"barrier": "step", "lag": 1}]},
                {"name": "sum", "us": 10, "every": 40, "arrive": "step",
                 "after": [{"op": "advect"}]}]}), "--simulate")
    [record] = lastin.json("why", "step", STEP // 40)
    assert sorted(cause["scope"] for cause in record["causes"]) == ["all", "node"]
    assert bool(record["fold"]) == folded
    assert holds(record)
    # A fold lists eight runs. The lengths of the others are known only from the causes.
    is_listed = not folded or delayed_runs <= 8
    for index, cause in enumerate(record["causes"]):
        for off_ns in [-1000, 1000] if is_listed else [1 - cause["excess_ns"]]:
            for field, sign in ("duration_ns", 1), ("typical_ns", -1):
                causes = list(record["causes"])
                causes[index] = {**cause, "excess_ns": cause["excess_ns"] + off_ns,
                                 field: cause[field] + sign * off_ns}
                assert not holds({**record, "cause": causes[0], "causes": causes}), causes


def test_a_pair_may_divide_its_lesser_runs_between_them(lastin):
    delays = [{"op": "advect", "node": node, "step": [203, 217], "us": 3_000} for node in range(4)]
    delays.append({"op": "advect", "node": 2, "step": [220, 231], "us": 20_000})
    lastin.run("replay", lastin.workload({
        "nodes": 4, "steps": STEP + 1, "barriers": {"step": "all"}, "delays": delays,
        "ops": [{"name": "advect", "us": 10_000},
                {"name": "sum", "us": 10, "every": 40, "arrive": "step",
                 "after": [{"op": "advect"}]}]}), "--simulate")
    [record] = lastin.json("why", "step", STEP // 40)
    own, common = record["causes"]
    assert (own["scope"], own["runs"], common["runs"]) == ("node", 12, 15)
    assert holds(record)
    own = {**own, "duration_ns": own["duration_ns"] - 1000, "typical_ns": own["typical_ns"] - 1000}
    assert not holds({**record, "cause": own, "causes": [own, common]})
