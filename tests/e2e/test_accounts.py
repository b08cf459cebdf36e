"""`profile` and `top` account for all the time, also where no single run is unusual."""

import random

import pytest

from bench import culprits
from conftest import LASTIN

MS = 1_000_000


def simulate(lastin, nodes, steps, jitter_us, *delays):
    lastin.run("replay", "--simulate", lastin.workload({
        "nodes": nodes, "steps": steps, "barriers": {"step": "all"},
        "ops": [
            {"name": "advect", "us": 8000, "jitter_us": jitter_us,
             "after": [{"barrier": "step", "lag": 1}]},
            {"name": "mix", "us": 4000, "jitter_us": 50, "arrive": "step",
             "after": [{"op": "advect", "offset": offset} for offset in (-1, 0, 1)]}],
        "delays": [dict(zip(("op", "node", "step", "us"), delay)) for delay in delays]}),
        timeout=400)  # The largest takes a minute and a half under ThreadSanitizer.


def costs(lastin, by):
    return {row[by]: row["lost_ns"] for row in lastin.json("top", "--by", by)}


def profile(lastin, *flags):
    rows = lastin.json("profile", *flags)
    [summary] = lastin.json("profile", "--summary", *flags)
    assert sum(row["path_ns"] for row in rows) == pytest.approx(summary["elapsed_ns"], rel=0.001)
    return {row["op"] or row["kind"]: row for row in rows}


def test_a_healthy_program_has_a_profile_and_no_culprit(lastin):
    simulate(lastin, 32, 1000, 800)
    assert costs(lastin, "node") == costs(lastin, "op") == {}
    rows = profile(lastin)
    assert rows["mix"]["path_ns"] == pytest.approx(4025 * MS, rel=0.01)
    assert rows["advect"]["path_ns"] == pytest.approx(8770 * MS, rel=0.01)
    assert rows["advect"]["imbalance_ns"] < 20 * MS and "barrier" in rows and "folded" not in rows
    [summary] = lastin.json("profile", "--summary")
    assert summary["load_balance"] > 0.995
    assert summary["parallel_efficiency"] == pytest.approx(12425 / 12810, rel=0.01)
    assert {row["off_cpu_ns"] for row in lastin.json("profile", "--by", "node")} == {None}


def test_a_delay_is_in_the_profile_of_just_the_windows_that_hold_it(lastin):
    simulate(lastin, 8, 600, 0, ("mix", 3, 300, 500_000))
    for first, last in ((0, 299), (300, 300), (301, 301), (250, 599), (301, 599)):
        rows = profile(lastin, "--from", first, "--to", last)
        mix_ms = 4.04 * (last - first + 1) + (500 if first <= 300 <= last else 0)
        assert rows["mix"]["path_ns"] == pytest.approx(mix_ms * MS, rel=0.01)


def test_a_node_that_is_slow_within_the_jitter_is_charged(lastin):
    simulate(lastin, 16, 1000, 500, ("advect", 5, [0, 999], 800))
    assert costs(lastin, "node") == {5: pytest.approx(800 * MS, rel=0.05)}
    assert profile(lastin)["advect"]["imbalance_ns"] == pytest.approx(750 * MS, rel=0.05)
    assert "always slow" in lastin.run("top", "--by", "host").stdout
    assert "standing excess" not in lastin.run("top", "--by", "node").stdout


@pytest.mark.parametrize("edge_us, middle_us", [(20_000, 1), (20_000, 6000), (10_000, 6000)])
def test_a_node_that_skips_calls_is_held_against_all_that_its_peers_do_meanwhile(
        lastin, edge_us, middle_us):
    """The ops have the names that they get under MPI. The inner nodes' add up to 10 ms."""
    step = [{"barrier": "step", "lag": 1}]
    whole, first, middle, last = (f"main:{lines} (MPI_Wait to MPI_Wait)"
                                  for lines in ("14-12", "14-8", "8-10", "10-12"))
    lastin.run("replay", "--simulate", lastin.workload({
        "nodes": 4, "steps": 400, "groups": {"edge": [0, 0], "inner": [1, 3]},
        "barriers": {"step": "all"},
        "ops": [{"name": whole, "on": "edge", "us": edge_us, "after": step},
                {"name": first, "on": "inner", "us": 9999 - middle_us, "after": step},
                {"name": middle, "on": "inner", "us": middle_us, "after": [{"op": first}]},
                {"name": last, "on": "inner", "us": 1, "after": [{"op": middle}]},
                {"name": "sum", "us": 10, "arrive": "step",
                 "after": [{"op": whole, "node": 0}, {"op": last, "node": 1}]}]}))
    more_ns = 400 * (edge_us - 10_000) * 1000
    assert costs(lastin, "node") == ({0: pytest.approx(more_ns, rel=0.02)} if more_ns else {})


@pytest.mark.parametrize("jitter_us", [50, 800])
def test_where_most_nodes_are_slow_they_are_charged_beyond_the_average(lastin, jitter_us):
    simulate(lastin, 4, 600, jitter_us, *(("advect", node, [0, 599], 1000) for node in (1, 2, 3)))
    charged_ns = costs(lastin, "node")
    assert sorted(charged_ns) == [1, 2, 3]
    assert 0.95 * 150 * MS < sum(charged_ns.values()) < 600 * MS


def test_a_node_that_is_a_hundredth_slow_shows_through_ten_times_that_jitter(lastin):
    simulate(lastin, 256, 1000, 800, ("advect", 77, [0, 999], 80))
    assert list(costs(lastin, "node")) == [77]


def test_an_always_slow_node_leads_the_standing_excess_though_larger_delays_hide_it(lastin):
    simulate(lastin, 16, 600, 50, ("advect", 5, [0, 599], 1000), ("advect", 2, 300, 900_000), *(
        ("advect", 8 + step % 7, step, 3000) for step in range(600) if step % 100))
    rows = {row["node"]: row for row in lastin.json("top", "--by", "node")}
    assert rows[5]["lost_ns"] < 10 * MS and rows[2]["all_standing_ns"] == 0
    assert rows[5]["all_standing_ns"] == pytest.approx(600 * MS, rel=0.02)
    assert max(rows.values(), key=lambda row: row["all_standing_ns"]) == rows[5]
    text = lastin.run("top", "--by", "node", "--limit", 1).stdout
    assert "The largest standing excess is node 5's" in text and "a run of advect" in text


@pytest.mark.parametrize("first", [150, 200, 240])
def test_a_ranges_standing_excess_is_that_of_its_own_steps(lastin, first):
    simulate(lastin, 6, 1000, 50, ("advect", 1, [0, 999], 4000))
    [row, *_] = lastin.json("top", "--by", "node", "--from", first, "--to", first + 299)
    assert row["all_standing_ns"] == pytest.approx(1200 * MS, rel=0.02)


def test_two_delays_on_one_path_are_both_charged_once(lastin):
    simulate(lastin, 8, 400, 50, ("advect", 2, [100, 299], 3000), ("mix", 3, [100, 299], 2900))
    assert costs(lastin, "node") == pytest.approx({2: 600 * MS, 3: 580 * MS}, rel=0.02)


def test_a_node_has_no_gain_if_another_was_as_late_in_that_step(lastin):
    simulate(lastin, 16, 400, 50, ("mix", 7, 142, 200_000), *(
        ("mix", pair + offset, 30 + 15 * pair, us) for pair in range(7)
        for offset, us in ((0, 300_000), (8, 299_000))))
    gains = {row["node"]: row["gain_ns"] for row in lastin.json("top", "--by", "node")}
    assert gains == pytest.approx({**dict.fromkeys(range(7), MS), 7: 200 * MS}, abs=15 * MS)


def gains_with(lastin, delays, *more_ops):
    lastin.run("replay", "--simulate", lastin.workload({
        "nodes": 4, "steps": 500, "groups": {"root": [0, 0]}, "barriers": {"step": "all"},
        "ops": [{"name": "advect", "us": 4000, "jitter_us": 80,
                 "after": [{"barrier": "step", "lag": 1}]}, *more_ops,
                {"name": "mix", "us": 3000, "jitter_us": 60, "arrive": "step",
                 "after": [{"op": "advect"}]}],
        "delays": [dict(zip(("op", "node", "step", "us"), delay)) for delay in delays]}))
    return {row["node"]: row["gain_ns"] for row in lastin.json("top", "--by", "node")}


def test_a_stray_delay_hides_only_one_runs_excess_of_a_rival(lastin):
    gains = gains_with(lastin, [("advect", 1, [100, 350], 4000), ("mix", 2, [0, 499], 4000),
                                *(("mix", 3, step, 30_000) for step in range(30, 490, 20))])
    assert gains.get(1, 0) < 110 * MS  # It is none, and this is 2% of the run.
    assert gains[3] == pytest.approx(23 * 26 * MS, rel=0.05)


def test_a_rival_with_less_to_do_takes_nothing_off_a_gain(lastin):
    gains = gains_with(lastin, [("advect", 0, [0, 499], 3000), ("advect", 2, [0, 499], 2500)],
                       {"name": "log", "on": "root", "us": 3000, "after": [{"op": "advect"}]})
    assert gains[0] == pytest.approx(1500 * MS, rel=0.05)


def test_a_node_with_another_close_behind_it_does_not_rank_first(lastin):
    simulate(lastin, 16, 400, 50, ("advect", 2, [0, 399], 3000), ("advect", 9, [0, 399], 2700),
             ("advect", 5, 200, 300_000))
    rows = lastin.json("top", "--by", "node")
    assert [row["node"] for row in rows] == [5, 2]
    assert rows[1]["lost_ns"] == pytest.approx(1200 * MS, rel=0.05)
    assert [row["gain_ns"] for row in rows] == pytest.approx([297 * MS, 120 * MS], rel=0.1)
    assert "Mending node 2 alone" in lastin.run("top", "--by", "node").stdout


def test_a_slow_node_is_not_charged_for_the_drift_of_all(lastin):
    simulate(lastin, 8, 400, 50, ("mix", 3, [300, 399], 5000), *(
        ("mix", node, [step, 399], 10) for node in range(8) for step in range(200, 400)))
    assert costs(lastin, "node")[3] == pytest.approx(500 * MS, rel=0.1)
    assert costs(lastin, "op")["mix"] == pytest.approx(701 * MS, rel=0.05)


def test_causes_are_let_off_no_more_than_drift_is_charged(lastin):
    dice = random.Random(1)
    simulate(lastin, 6, 600, 50, *(
        ("advect", node, step, dice.randint(5000, 30_000))
        for node in range(6) for step in range(600) if dice.random() < 0.2), *(
        ("advect", node, [300, 599], 1000) for node in range(6)))
    drift_ns = sum(row["drift_ns"] for row in lastin.json("top", "--by", "op"))
    let_off_ns = sum(row["drift_in_causes_ns"] for row in lastin.json("top", "--by", "node"))
    assert 0 < let_off_ns <= drift_ns + 4  # Each node's part is rounded.


def test_one_off_delays_leave_no_standing_excess(lastin):
    simulate(lastin, 2, 600, 100, *(
        ("advect", turn % 2, 50 + 70 * turn, 300_000 * (turn + 1)) for turn in range(6)))
    for row in lastin.json("top", "--by", "node") + lastin.json("top", "--by", "op"):
        assert row["standing_ns"] == row["drift_ns"] == 0, row


def test_an_op_that_creeps_on_all_nodes_is_charged_and_they_are_not(lastin):
    simulate(lastin, 4, 3000, 500, *(
        ("advect", node, [step, 2999], 10) for node in range(4) for step in range(0, 3000, 10)))
    [row] = lastin.json("top", "--by", "op")
    assert (row["op"], row["pattern"]) == ("advect", "drift")
    assert row["lost_ns"] == pytest.approx(4500 * MS, rel=0.1)
    assert costs(lastin, "node") == {}
    assert row["worst"]["late_ns"] - row["worst"]["early_ns"] == pytest.approx(3 * MS, rel=0.1)
    assert "the usual has grown from 12." in lastin.run("why", "step", 2900).stdout


@pytest.mark.parametrize("seed", range(len(culprits.FAULTS)))
def test_mending_a_culprit_gains_no_more_than_it_was_charged(seed):
    verdict = culprits.judge(LASTIN, seed)
    assert verdict.undercharged() == []
    assert verdict.leader() is None or verdict.leader_is_first()
    assert verdict.profile_error < 0.02


def test_a_change_on_all_nodes_is_charged_to_none_and_soon_is_usual(lastin):
    simulate(lastin, 16, 1600, 100, *(("advect", node, [1000, 1599], 4000) for node in range(16)))
    records = lastin.json("list", "step")
    assert (records[1000]["cause"]["op"], records[1000]["cause"]["scope"]) == ("advect", "all")
    assert [one for one in records[1500:] if one["cause"]] == []  # Four reports, of 2 s each.
    assert costs(lastin, "node") == {}
    assert costs(lastin, "op") == {"advect": pytest.approx(2400 * MS, rel=0.05)}


def test_the_first_step_is_judged_by_the_peers(lastin):
    simulate(lastin, 4, 3, 100, ("advect", 2, 0, 6000))
    first, *others = (one["cause"] for one in lastin.json("list", "step"))
    assert (first["op"], first["node"], first["scope"]) == ("advect", 2, "node")
    assert first["excess_ns"] == pytest.approx(6 * MS, rel=0.05)
    assert others == [None, None]
