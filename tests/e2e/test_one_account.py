"""`top`, `profile` and `compare` give one account of a run's time, whatever its shape."""

import time

import pytest
from standing import Collectors

MS = 1_000_000


def simulate(lastin, workload, run="night"):
    lastin.run("replay", "--simulate", "--run", run, lastin.workload(workload))


def op(name, us, barrier="step", lag=1, **more):
    return {"name": name, "us": us, "after": [{"barrier": barrier, "lag": lag}], **more}


def delay(name, node, step, ms):
    return {"op": name, "node": node, "step": step, "us": ms * 1000}


def one_op(nodes, steps, *delays, us=10_000, **more):
    return {"nodes": nodes, "steps": steps, "barriers": {"step": "all"}, "delays": list(delays),
            "ops": [op("advect", us, arrive="step", **more)]}


def with_seldom_barriers(*periods):
    workload = one_op(4, 200, *(delay("advect", 1, step, 400) for step in (52, 54, 57, 63)),
                      delay("advect", 2, 120, 2000))
    for every in periods:
        workload["barriers"][f"output{every}"] = "all"
        workload["ops"].append({"name": f"write{every}", "us": 10, "every": every,
                                "after": [{"barrier": "step"}], "arrive": f"output{every}"})
    return workload


SHAPES = {
    "pipeline": one_op(4, 300, delay("advect", 1, 100, 300), lag=2, jitter_us=5000),
    "seldom barriers": with_seldom_barriers(10, 50),
    "one long stall": one_op(4, 900, delay("advect", 0, 250, 10_300)),
    "a late host": one_op(8, 200, *(delay("advect", node, [50, 99], 3) for node in range(3))),
}


def costs(lastin, by="node"):
    return {row[by]: row["lost_ns"] for row in lastin.json("top", "--by", by, "--limit", 12)}


@pytest.mark.parametrize("shape", SHAPES)
def test_no_part_exceeds_its_whole_in_any_window(lastin, shape):
    simulate(lastin, SHAPES[shape])
    steps = SHAPES[shape]["steps"]
    for first, last in (0, steps - 1), (51, 99), (steps // 4 + 26, steps // 4 + 49):
        window = "step", "--from", first, "--to", last
        [summary] = lastin.json("profile", *window, "--summary")
        most_ns = 1.001 * summary["elapsed_ns"]
        nodes = lastin.json("profile", *window, "--by", "node")
        assert sum(row["path_ns"] for row in nodes) <= most_ns
        assert max(row["work_ns"] + row["wait_ns"] for row in nodes) <= most_ns
        for by in "node", "host", "op":
            rows = lastin.json("top", *window, "--by", by)
            assert all(row["steps"] <= row["of_steps"] for row in rows)
        [both] = lastin.json("compare", "night", "night", "step", "--after", f"{first}-{last}")
        compared = {row["op"] or row["kind"]: row["after_ns"] for row in both["ops"]}
        for row in lastin.json("profile", *window):
            assert compared[row["op"] or row["kind"]] == pytest.approx(
                row["path_ns"] / (last - first + 1), abs=2)


@pytest.mark.parametrize("periods", [(10,), (10, 50), (5, 10, 100)])
def test_delays_that_a_seldom_barrier_sums_are_charged_once(lastin, periods):
    simulate(lastin, with_seldom_barriers(*periods))
    assert costs(lastin) == {1: pytest.approx(1600 * MS, rel=0.01),
                             2: pytest.approx(2000 * MS, rel=0.01)}
    assert costs(lastin, "op") == {"advect": pytest.approx(3600 * MS, rel=0.01)}


def test_the_steps_after_a_stall_are_balanced(lastin):
    simulate(lastin, SHAPES["one long stall"])
    assert lastin.json("profile", "--summary", "--from", 251, "--to", 270)[0]["load_balance"] > 0.98
    stalled = lastin.json("profile", "--by", "node", "--from", 250, "--to", 250)
    assert [row["work_ns"] for row in stalled] == [
        pytest.approx(10_310 * MS, rel=0.01), *[pytest.approx(10 * MS, abs=30 * MS)] * 3]


@pytest.mark.parametrize("steps", [200, 3000])
def test_a_step_counts_once_for_a_host_of_several_causes(lastin, steps):
    ops = [op("sweep0", 1000, on="node0"), *(
        {"name": f"sweep{node}", "us": 1000, "on": f"node{node}",
         "after": [{"op": f"sweep{node - 1}", "node": node - 1}]} for node in (1, 2))]
    ops.append({"name": "end", "arrive": "step", "after": [{"op": "sweep2", "node": 2}]})
    late = range(50, steps, 5)
    simulate(lastin, {
        "nodes": 3, "steps": steps, "barriers": {"step": "all"}, "ops": ops,
        "groups": {f"node{node}": [node, node] for node in range(3)},
        "delays": [delay(f"sweep{node}", node, step, 5) for node in range(3) for step in late]})
    [host] = lastin.json("top", "--by", "host")
    assert (host["steps"], host["pattern"]) == (len(late), "recurring")


def test_a_slow_node_is_charged_in_any_member_of_an_ensemble(lastin):
    members = [f"member{index}" for index in range(12)]
    simulate(lastin, {
        "nodes": 36, "steps": 600, "barriers": {name: name for name in members},
        "groups": {name: [3 * index, 3 * index + 2] for index, name in enumerate(members)},
        "ops": [op(f"advect-{name}", 20_000, name, on=name, jitter_us=6000, arrive=name)
                for name in members],
        "delays": [delay(f"advect-{name}", 3 * index, [0, 599], 4)
                   for index, name in enumerate(members)]})
    charged = costs(lastin)
    assert sorted(charged) == list(range(0, 36, 3)) and min(charged.values()) > 1500 * MS


def test_compare_charges_a_node_that_became_slow_within_the_jitter(lastin):
    simulate(lastin, one_op(16, 1000, jitter_us=2000), "monday")
    simulate(lastin, one_op(16, 1000, delay("advect", 5, [0, 999], 1.4), jitter_us=2000), "tuesday")
    [result] = lastin.json("compare", "monday", "tuesday")
    assert (result["nodes"][0]["node"], result["nodes"][0]["change_ns"]) == (
        5, pytest.approx(costs(lastin)[5] / 1000, rel=0.01))
    assert result["nodes"][0]["change_ns"] > 0.5 * MS


def test_compare_passes_over_a_seldom_barrier_with_nothing_in_a_window(lastin):
    simulate(lastin, with_seldom_barriers(50))
    results = lastin.json("compare", "--before", "0-99", "--after", "100-199")
    assert [result["barrier"] for result in results] == ["step"]


@pytest.mark.fault
def test_a_slow_node_is_not_charged_for_dropped_steps(lastin):
    collectors = Collectors(lastin).start().ready()
    collectors.kill(0, 1)
    workload = one_op(4, 700, delay("advect", 1, [0, 699], 1), jitter_us=1500)
    job = lastin.start("replay", lastin.workload(workload), "--buffer-records", 64,
                       *collectors.flags)
    time.sleep(6.5)
    collectors.start(0, 1)
    assert job.wait(120) == 0
    assert lastin.json("runs", *collectors.flags)[0]["dropped"] > 0
    rows = lastin.json("top", "--by", "node", *collectors.flags)
    assert rows
    for row in rows:
        assert row["steps"] <= row["of_steps"] and row["standing_ns"] < 2.5 * MS * row["of_steps"]


def test_a_nodes_own_delay_and_the_common_spell_around_it_are_each_charged_once(lastin):
    # Node 2 is a little slower throughout the spell, so that the path stays on it.
    spell = [delay("advect", node, [205, 212], 20 + 0.6 * (node == 2)) for node in range(6)]
    workload = one_op(6, 230, *spell, delay("advect", 2, 210, 50), us=5000)
    workload["barriers"]["out"] = "all"
    workload["ops"].append(
        {"name": "write", "us": 100, "every": 20, "after": [{"op": "advect"}], "arrive": "out"})
    simulate(lastin, workload)
    [record] = lastin.json("why", "out", 11)
    assert {cause["scope"]: cause["excess_ns"] for cause in record["causes"]} \
        == pytest.approx({"node": 50.6 * MS, "all": 164.2 * MS}, abs=MS)
    assert costs(lastin)[2] == pytest.approx(52 * MS, abs=4 * MS)
    assert costs(lastin, "op")["advect"] == pytest.approx(215 * MS, abs=5 * MS)
