"""Open bugs of lastin's own runtime."""

from known_issues import known_issue, promised


@known_issue("delays-lost-among-workers")
def test_a_delay_that_acts_through_other_nodes_queues_is_charged_half_of_its_cost(lastin):
    workload = {
        "barriers": {"b3": "all", "b6": "all"}, "groups": {"a": [0, 1], "b": [2, 3]},
        "nodes": 4, "steps": 300, "workers": 3,
        "ops": [
            {"name": "op0", "on": "b", "us": 3000, "jitter_us": 50, "every": 2, "after": [
                {"lag": 2, "offset": 1, "op": "op1"}]},
            {"name": "op1", "on": "a", "us": 200, "after": [
                {"lag": 0, "offset": 1, "op": "op0"}]},
            {"name": "op2", "us": 3000, "after": [
                {"lag": 2, "offset": 0, "op": "op5"}]},
            {"name": "op3", "us": 3000, "jitter_us": 50, "arrive": "b3", "after": [
                {"lag": 1, "offset": 1, "op": "op4"}]},
            {"name": "op4", "us": 200, "jitter_us": 50, "after": [
                {"barrier": "b6", "lag": 4}, {"barrier": "b6", "lag": 1}]},
            {"name": "op5", "on": "a", "us": 200, "after": [
                {"lag": 1, "offset": 1, "op": "op6"}]},
            {"name": "op6", "us": 1000, "jitter_us": 50, "arrive": "b6", "after": [
                {"lag": 2, "offset": -1, "op": "op6"}]},
        ]}
    triggers_ns = []
    for delays in [], [{"op": "op0", "node": 3, "step": 200, "us": 30_000}]:
        lastin.run("replay", lastin.workload({**workload, "delays": delays}), "--simulate")
        records = lastin.json("list", "b3")
        triggers_ns.append([record["triggered_ns"] for record in records])
    held_up_ns = max(late - early for early, late in zip(*triggers_ns))
    with promised():
        assert sum(cause["excess_ns"] for record in records for cause in record["causes"]
                   if cause["op"] == "op0") >= held_up_ns / 2
