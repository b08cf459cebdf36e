"""A spell, a set-up or a delay counts only for the steps that it lies in."""

import pytest
from live_run import lockstep
from mpi_programs import build, sanitizer_options  # noqa: F401
from run_shapes import delay, model, simulate  # noqa: F401
from viewing import in_a_row

MS = 1_000_000


def test_the_steps_profile_leaves_out_the_set_up(lastin, model):
    lastin.run(*model("reads_input"))
    [summary] = lastin.json("profile", "--summary")
    ranks = lastin.json("profile", "--by", "rank")
    assert summary["barrier"] == "step"
    assert max(row["work_ns"] for row in ranks) <= 1.05 * summary["elapsed_ns"]
    assert summary["load_balance"] > 0.9


def test_a_node_that_was_slow_at_first_is_not_always_slow(lastin):
    simulate(lastin, 8, 6000, [delay(3, [0, 99], 1000)], jitter_us=1000)
    [whole] = lastin.json("top", "--by", "node")
    later = lastin.json("top", "--by", "node", "--from", 3000)
    assert whole["node"] == 3
    assert whole["pattern"] != "always"
    assert later == []


def test_a_delay_outside_the_range_changes_no_ranking(lastin):
    inside = [delay(1, 130, 200_000), delay(2, 135, 40_000)]
    simulate(lastin, 8, 400, [*inside, delay(5, 110, 300_000)])
    rows = lastin.json("top", "--by", "node", "--from", 120, "--to", 140)
    assert {row["node"] for row in rows} >= {1, 2}
    assert rows[0]["node"] == 1
    assert rows[0]["gain_ns"] == pytest.approx(200 * MS, rel=0.1)


def test_drift_shows_in_a_late_range_after_a_long_set_up(lastin):
    slower = [delay(node, [1000, 3999], 5000) for node in range(4)]
    simulate(lastin, 4, 4000, slower, set_up_us=3_000_000)
    assert lastin.json("top", "--by", "op")[0]["pattern"] == "drift"
    late = lastin.json("top", "--by", "op", "--from", 3000)
    assert [row["op"] for row in late] == ["work"]
    assert late[0]["lost_ns"] == pytest.approx(1000 * 5 * MS, rel=0.1)


def test_a_slowdown_that_ended_is_given_no_false_last_time(lastin):
    simulate(lastin, 8, 6000, [delay(node, [1000, 3999], 5000) for node in range(8)])
    [row] = lastin.json("top", "--by", "op")
    assert row["lost_ns"] == pytest.approx(3000 * 5 * MS, rel=0.1)
    assert row["worst"].get("late_ns", 10 * MS) == pytest.approx(10 * MS, rel=0.05)


@pytest.mark.parametrize("first, last, delayed_ms", [(18, 49, 0), (40, 60, 300), (51, 170, 0)])
def test_a_nodes_work_holds_only_the_delays_of_the_range(lastin, first, last, delayed_ms):
    simulate(lastin, 4, 400, [delay(3, 50, 300_000), delay(1, 180, 200_000)])
    rows = lastin.json("profile", "--by", "node", "--from", first, "--to", last)
    calm_ms = 10 * (last - first + 1)
    assert {row["node"]: row["work_ns"] / MS for row in rows} == pytest.approx(
        {0: calm_ms, 1: calm_ms, 2: calm_ms, 3: calm_ms + delayed_ms}, rel=0.02)


def test_single_delays_of_equal_nodes_are_no_imbalance(lastin):
    simulate(lastin, 8, 200, [delay(index % 8, 10 * index + 5, 60_000) for index in range(20)])
    row = lastin.json("profile")[0]
    assert row["imbalance_ns"] < 0.01 * row["elapsed_ns"]
    assert row["noise_ns"] == pytest.approx(1200 * MS, rel=0.05)


def test_a_range_is_the_same_time_in_a_seldom_barrier(lastin):
    workload = lockstep(4, 400, us=10_000, delays=[delay(1, 20, 50_000), delay(2, 205, 90_000)])
    workload["barriers"]["out"] = "all"
    workload["ops"].append(
        {"name": "write", "us": 100, "after": [{"op": "work"}], "every": 10, "arrive": "out"})
    lastin.run("replay", lastin.workload(workload), "--simulate")
    window = "--from", 10, "--to", 30
    assert [row["node"] for row in lastin.json("top", "--by", "node", *window)] == [1]
    assert lastin.json("top", *window)[0]["cause"]["node"] == 1


def test_a_misspelt_op_and_a_day_that_no_month_has_are_refused(lastin):
    simulate(lastin, 2, 50, [])
    assert lastin.json("top", "--op", "work") == []
    assert "no op 'wrok'" in lastin.refused("top", "--op", "wrok")
    assert "no such day" in lastin.refused("why", "step", "--at", "2027-02-30T10:00")


def test_a_ranking_says_that_it_had_too_many_ops_to_judge(lastin):
    workload = in_a_row([f"part{index}" for index in range(520)], "step", "part0")
    lastin.run("replay", lastin.workload({**workload, "delays": []}), "--simulate")
    assert "For the 8 ops with least time" in lastin.run("top", "--by", "node").stdout
    assert [row["imbalance_ns"] for row in lastin.json("profile")].count(None) == 8


def test_nodes_that_are_all_slow_from_the_start_are_charged_only_their_difference(lastin):
    """No record tells them from an op that takes longer."""
    simulate(lastin, 2, 400, [delay(0, [0, 399], 3000), delay(1, [0, 399], 4000)], jitter_us=0)
    [row] = lastin.json("top", "--by", "node")
    assert (row["node"], row["lost_ns"]) == (1, pytest.approx(400 * MS, rel=0.05))
    assert lastin.json("profile")[0]["path_ns"] == pytest.approx(400 * 14 * MS, rel=0.01)


@pytest.mark.parametrize("awaited, lost_s", [(("ice", "ocean"), 1), (("ocean", "ice"), 2)],
                         ids=["coupled", "ensemble"])
def test_delays_side_by_side_are_charged_once_if_components_are_coupled(lastin, awaited, lost_s):
    groups = {"ocean": [0, 3], "ice": [4, 7]}
    ops = [one for own, other in zip(groups, awaited) for one in (
        {"name": f"{own}_step", "us": 20_000, "on": own, "arrive": own, "jitter_us": 2000,
         "after": [{"barrier": own, "lag": 1}, {"op": f"{own}_couple", "lag": 1}]},
        {"name": f"{own}_couple", "us": 1, "after": [{"barrier": other}], "on": own, "every": 4})]
    delays = [{"op": f"{own}_step", "node": node, "step": step, "us": 100_000}
              for own, (first, last) in groups.items() for node in range(first, last + 1)
              for step in range(12, 140, 13)]
    lastin.run("replay", "--simulate", lastin.workload({
        "nodes": 8, "steps": 140, "groups": groups, "barriers": {own: own for own in groups},
        "ops": ops, "delays": delays}))
    rows = lastin.json("top", "--by", "op")
    assert sum(row["lost_ns"] for row in rows) / 1e9 == pytest.approx(lost_s, abs=0.2)
