"""Open bugs of lastin's own runtime, in the simulator."""

from known_issues import known_issue, promised


def op(name, us, *after, **more):
    return {"name": name, "us": us, "after": list(after), **more}


def charged_ns(lastin, barrier):
    causes = [cause for record in lastin.json("list", barrier) for cause in record["causes"]]
    return sum(cause["excess_ns"] for cause in causes)


@known_issue("burst-dropped")
def test_a_burst_of_generations_is_saved(lastin):
    file = lastin.workload({"nodes": 2, "steps": 80_000, "barriers": {"step": "all"},
                            "ops": [op("tick", 0.01, arrive="step")]})
    [outcome] = lastin.json("replay", file, "--simulate", "--link-us", 20)
    with promised():
        assert outcome["dropped"] == 0


@known_issue("short-pauses-put-on-messages")
def test_a_sender_that_is_paused_briefly_as_it_sends_is_charged(lastin):
    # What node 1 has stamped at the end of step 200 leaves only when it runs again.
    faults = [{"kind": "slow", "node": 1, "at_us": 1_999_000, "us": 2000, "extra_us": 100_000},
              {"kind": "pause", "node": 1, "at_us": 2_001_000, "us": 99_000}]
    file = lastin.workload({
        "nodes": 2, "steps": 210, "barriers": {"step": "all"},
        "ops": [op("work", 5000, {"barrier": "step", "lag": 1}, arrive="step")],
        "delays": [{"op": "work", "node": 1, "step": 200, "end_us": 2_000_000}],
        "simulation": {"nodes_per_host": 1, "faults": faults}})
    lastin.run("replay", file, "--simulate")
    [record] = lastin.json("why", "step", 200)
    [cause] = [one for one in record["causes"] if one["kind"] != "op"]
    with promised():
        assert (cause["node"], cause["scope"]) == (1, "node")
