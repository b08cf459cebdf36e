"""Simulated runs in which ops compete for a node's workers."""

import pytest
from model_jobs import charged


def op(name, us, *after, **more):
    return {"name": name, "us": us, "after": list(after), **more}


def after(name, offset, lag):
    return {"op": name, "offset": offset, "lag": lag}


def trigger(name, lag):
    return {"barrier": name, "lag": lag}


WITH_MESSAGES = {
    "barriers": {"b5": "b", "b6": "all"}, "groups": {"a": [0, 3], "b": [4, 5]},
    "nodes": 6, "steps": 300, "workers": 2,
    "ops": [
        op("op0", 1000, after("op3", 1, 1), trigger("b5", 1), jitter_us=50),
        op("op1", 200, after("op1", 1, 2), after("op3", 1, 4)),
        op("op2", 1000, after("op4", 0, 2), after("op3", -1, 4), jitter_us=50),
        op("op3", 200, after("op5", -1, 4), jitter_us=50, on="a"),
        op("op4", 1000, trigger("b6", 4), every=2, jitter_us=50, on="b"),
        op("op5", 200, after("op0", -1, 0), arrive="b5", on="b"),
        op("op6", 200, after("op0", 1, 1), arrive="b6", every=2),
    ]}
AFTER_A_HOG = {
    "barriers": {"b2": "all", "b5": "all"}, "groups": {"a": [0, 1], "b": [2, 5]},
    "nodes": 6, "steps": 300, "workers": 2,
    "ops": [
        op("op0", 200, after("op3", 0, 4), every=2),
        op("op1", 200, trigger("b5", 1), jitter_us=50, on="a"),
        op("op2", 200, trigger("b5", 1), jitter_us=50, arrive="b2"),
        op("op3", 1000, after("op0", -1, 0), on="b"),
        op("op4", 1000, after("op0", -1, 0), after("op3", 0, 1), every=5, on="a"),
        op("op5", 3000, after("op3", 1, 0), arrive="b5"),
    ]}


@pytest.mark.parametrize("workload, name, node",
                         [(WITH_MESSAGES, "op3", 2), (AFTER_A_HOG, "op2", 0)])
def test_queues_that_a_delay_has_left_in_a_slower_order_blame_nobody(lastin, workload, name, node):
    """Only the run without the delay shows that it is why the later steps are longer."""
    later_ns = []
    for delays in [], [{"op": name, "node": node, "step": 200, "us": 30_000}]:
        lastin.run("replay", lastin.workload({**workload, "delays": delays}), "--simulate")
        records = lastin.json("list", "b5")
        later_ns.append(sum(record["duration_ns"] for record in records[240:]))
    assert later_ns[1] - later_ns[0] > 10e6
    assert not any(record["causes"] for record in records[240:])
    assert {(cause["op"], cause["node"]) for record in records
            for cause in record["causes"] if cause["scope"] == "node"} <= {(name, node)}
    slowest = max(records[240:], key=lambda record: record["duration_ns"])
    assert "took unusually long" in lastin.run("why", "b5", slowest["generation"]).stdout


def test_an_occasional_op_that_keeps_one_of_two_workers_is_a_cause(lastin):
    tiles = [op(f"tile{index}", 2000, trigger("step", 1)) for index in range(4)]
    file = lastin.workload({
        "barriers": {"step": "all"}, "groups": {"writer": [0, 0]},
        "nodes": 4, "steps": 420, "workers": 2,
        "ops": [op("checkpoint", 8000, trigger("step", 1), every=14, on="writer"), *tiles,
                op("sum", 10, *({"op": tile["name"]} for tile in tiles), arrive="step")]})
    lastin.run("replay", file, "--simulate")
    [record] = lastin.json("why", "step", 406)
    assert record["duration_ns"] > 1.8 * record["usual_ns"]
    assert [cause["op"] for cause in record["causes"]] == ["checkpoint"]


def test_an_op_that_runs_once_in_each_generation_of_a_healthy_run_is_no_cause(lastin):
    def task(name, us, *after, **more):
        return {"name": name, "us": us, "jitter_us": 0 if "every" in more or us < 1000 else 50,
                "after": after, **more}

    lastin.run("replay", lastin.workload({
        "nodes": 4, "steps": 300, "workers": 2,
        "groups": {"a": [0, 1], "b": [2, 3]},
        "barriers": {"b0": "all", "b1": "a", "b5": "all", "b6": "b"}, "ops": [
            task("op0", 200, {"barrier": "b0", "lag": 1}, arrive="b0"),
            task("op1", 3000, {"op": "op5", "offset": 1, "lag": 4},
                 {"op": "op6", "offset": -1, "lag": 1}, on="a", every=5, arrive="b1"),
            task("op2", 1000, {"barrier": "b0"}),
            task("op3", 3000, {"barrier": "b5", "lag": 4}, {"barrier": "b1", "lag": 1}),
            task("op4", 1000, {"op": "op2", "offset": 1}, {"barrier": "b0", "lag": 1}, on="a"),
            task("op5", 3000, {"op": "op3", "lag": 1}, {"op": "op2", "offset": 1, "lag": 1},
                 arrive="b5"),
            task("op6", 3000, {"barrier": "b5", "lag": 1}, {"op": "op2", "offset": 1},
                 on="b", every=5, arrive="b6")]}), "--simulate")
    generations = lastin.json("list", "b6")
    assert not [row["generation"] for row in generations
                if charged(row["causes"], "excess_ns", op="op1") > 1e6]
