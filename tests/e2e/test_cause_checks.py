"""The fault tests' check of causes passes a true pair, and none that is off by a little."""

import json
from types import SimpleNamespace

import pytest

from tests.history.check_records import causes_are_their_links
from tests.history.history import Answer

KEY = "run", "step"
STEP = 240


def holds(record, mpi=False):
    answer = Answer(KEY, record["generation"], "saved", 0, 0, json.dumps(record), "why")
    history = SimpleNamespace(finals={KEY: {answer.generation: answer}}, is_mpi=lambda run: mpi)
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


def mpi_record(runs_us, causes, folded=False):
    """Rank 2's op usually takes 400 us, and the path begins with an ordinary run."""
    chain = [{"node": 2, "op": "work", "op_id": place + 1, "duration_ns": us * 1000,
              "typical_ns": 400_000, "wait_ns": 0, "unusual": us > 400, "delayed_by": "event"}
             for place, us in enumerate([*runs_us, 400])]
    causes = [{"kind": "op", "node": 2, "op": "work", "scope": scope, "link": link,
               "op_id": link + 1, "runs": runs, "typical_ns": typical_us * 1000,
               "excess_ns": excess_us * 1000, "duration_ns": (typical_us + excess_us) * 1000}
              for scope, link, runs, typical_us, excess_us in causes]
    return {"generation": 0, "chain": chain, "cause": causes[0], "causes": causes,
            "fold": {"total_ns": 10**7} if folded else None,
            "duration_ns": sum(link["duration_ns"] for link in chain) + 10**7 * folded}


@pytest.mark.parametrize("right, runs_us, causes, folded", [
    # All ranks lost 390 us in the second run, and the rest is too small to list.
    (True, [3400, 900], [("all", 0, 1, 400, 3000)], False),
    (False, [3400, 1200], [("all", 0, 1, 400, 3000)], False),
    (True, [3400, 1200], [("all", 0, 1, 400, 3000), ("node", 1, 1, 790, 410)], False),
    (False, [3400, 1200], [("all", 0, 1, 400, 3000), ("node", 1, 1, 850, 350)], False),
    # The fold has a further run that all ranks did alike, and the second is the rank's alone.
    (True, [1400, 5400], [("node", 1, 1, 400, 5000), ("all", 0, 2, 800, 7000)], True),
    (False, [1400, 5400], [("node", 1, 1, 400, 5000), ("all", 0, 2, 800, 7000)], False),
    (True, [3400, 1400], [("node", 0, 2, 800, 4000)], False),
    (False, [3400, 1400], [("node", 0, 2, 800, 3999)], False),
    (False, [3400, 1400], [("node", 0, 2, 2800, 2000)], False),
    (False, [3400, 1400], [("node", 0, 1, 400, 3000)], False),
])
def test_an_mpi_cause_lacks_only_jitter_and_the_other_scopes_part(right, runs_us, causes, folded):
    assert holds(mpi_record(runs_us, causes, folded), mpi=True) == right
