"""Open bugs of lastin's own runtime."""

from known_issues import known_issue, promised
from live_run import SAMPLE_NODE


def op(name, us, *after, **more):
    return {"name": name, "us": us, "after": list(after), **more}


def after(name, offset, lag):
    return {"op": name, "offset": offset, "lag": lag}


def trigger(name, lag):
    return {"barrier": name, "lag": lag}


def test_a_burst_is_accounted_for(lastin):
    """Whether any of it is dropped depends on the machine, so the next test simulates that."""
    lastin.run("run", "-n", 4, "--", SAMPLE_NODE.with_name("burst"))
    [barrier] = lastin.json("barriers")
    assert barrier["state"] == "ended" and barrier["saved"] > 0
    assert barrier["saved"] + barrier["dropped"] == 300_000


@known_issue("burst-dropped")
def test_generations_that_keep_outrunning_their_chains_are_saved(lastin):
    file = lastin.workload({
        "nodes": 2, "steps": 260_000, "barriers": {"step": "all"},
        "ops": [op("work", 0.2, jitter_us=0.1, arrive="step")],
        "simulation": {"nodes_per_host": 1}})
    [outcome] = lastin.json("replay", file, "--simulate", "--link-us", 2000)
    reasons = {row["reason"] for row in lastin.json("list", "step") if row["state"] == "dropped"}
    assert reasons <= {"generations triggered faster than their chains could be followed"}
    with promised():
        assert outcome["dropped"] == 0


@known_issue("delays-lost-among-workers")
def test_a_delay_that_makes_the_queues_slower_for_good_is_a_cause(lastin):
    workload = {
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
    ends_ns = []
    for delays in [], [{"op": "op3", "node": 2, "step": 200, "us": 30_000}]:
        lastin.run("replay", lastin.workload({**workload, "delays": delays}), "--simulate")
        records = lastin.json("list", "b5")
        ends_ns.append(sum(record["duration_ns"] for record in records))
    assert ends_ns[1] - ends_ns[0] > 15e6
    with promised():
        assert any(cause["op"] == "op3" for record in records for cause in record["causes"])


@known_issue("delays-lost-among-workers")
def test_a_delay_that_keeps_a_worker_is_charged_half_of_its_cost_or_more(lastin):
    workload = {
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
    triggers_ns = []
    for delays in [], [{"op": "op2", "node": 0, "step": 200, "us": 30_000}]:
        lastin.run("replay", lastin.workload({**workload, "delays": delays}), "--simulate")
        records = lastin.json("list", "b5")
        triggers_ns.append([record["triggered_ns"] for record in records])
    held_up_ns = max(late - early for early, late in zip(*triggers_ns))
    with promised():
        assert sum(cause["excess_ns"] for record in records for cause in record["causes"]
                   if cause["op"] == "op2") >= held_up_ns / 2


@known_issue("occasional-task-is-no-cause")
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
    with promised():
        assert [cause["op"] for cause in record["causes"]] == ["checkpoint"]


@known_issue("polling-hides-a-slow-node")
def test_a_node_that_is_always_slow_is_charged_although_the_others_poll(lastin):
    def charged_ns(*how):
        lastin.run("run", "-n", 3, "--", SAMPLE_NODE.with_name("polling"), *how)
        return sum(row["lost_ns"] for row in lastin.json("top", "--by", "node") if row["node"] == 1)

    assert charged_ns() > 1.5e9
    polled_ns = charged_ns("poll")
    with promised():
        assert polled_ns > 1.5e9
