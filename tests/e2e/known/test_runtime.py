"""Open bugs of lastin's own runtime."""

import subprocess

import pytest
from conftest import BUILD, ROOT
from known_issues import known_issue, promised
from live_run import SAMPLE_NODE


def op(name, us, *after, **more):
    return {"name": name, "us": us, "after": list(after), **more}


@pytest.fixture(scope="module")
def own_threads(tmp_path_factory):
    program = tmp_path_factory.mktemp("programs") / "own_threads"
    subprocess.run(
        ["g++", "-std=c++20", "-pthread", f"-I{ROOT}/include", "-o", program,
         ROOT / "tests/sample_node/own_threads.cpp", f"-L{BUILD}/lib", f"-Wl,-rpath,{BUILD}/lib",
         "-llastin"], check=True)
    return program


@known_issue("burst-dropped", always=False)
def test_a_burst_of_generations_is_saved(lastin):
    lastin.run("run", "-n", 4, "--", SAMPLE_NODE.with_name("burst"))
    [barrier] = lastin.json("barriers")
    with promised():
        assert barrier["dropped"] == 0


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


@known_issue("coupled-output-twice")
def test_a_delay_that_coupled_components_have_side_by_side_is_charged_once(lastin):
    parts = {"ocean": "ice", "ice": "ocean"}
    ops = [one for own, other in parts.items() for one in (
        op(f"{own}_step", 20_000, {"barrier": own, "lag": 1}, {"op": f"{own}_couple", "lag": 1},
           on=own, arrive=own, jitter_us=2000),
        op(f"{own}_couple", 1, {"barrier": other}, on=own, every=4))]
    groups = {"ocean": [0, 3], "ice": [4, 7]}
    delays = [{"op": f"{own}_step", "node": node, "step": step, "us": 100_000}
              for own, (first, last) in groups.items() for node in range(first, last + 1)
              for step in range(12, 140, 13)]
    lastin.run("replay", "--simulate", lastin.workload({
        "nodes": 8, "steps": 140, "groups": groups, "barriers": {own: own for own in parts},
        "ops": ops, "delays": delays}))
    charged_ns = sum(row["lost_ns"] for row in lastin.json("top", "--by", "op")
                     if row["kind"] == "op")
    assert charged_ns > 0.8e9
    with promised():
        assert charged_ns < 1.3e9  # The run lost a second.


@known_issue("concurrent-threads", always=False)
def test_a_delay_in_a_team_of_unequal_threads_is_a_cause(lastin, own_threads):
    lastin.run("run", "-n", 2, "--", own_threads, "unequal_team")
    [record] = lastin.json("why", "step", 39)
    with promised():
        assert any(cause["node"] == 1 and cause["excess_ns"] > 15e6 for cause in record["causes"])
