"""Open bugs of lastin's own runtime."""

from known_issues import known_issue, promised
from live_run import SAMPLE_NODE


def op(name, us, *after, **more):
    return {"name": name, "us": us, "after": list(after), **more}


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
    def after(name, offset, lag):
        return {"op": name, "offset": offset, "lag": lag}

    def trigger(name, lag):
        return {"barrier": name, "lag": lag}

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
