"""A spell, a set-up or a delay counts only for the steps that it lies in."""

import pytest
from mpi_programs import build, sanitizer_options  # noqa: F401
from run_shapes import delay, model, simulate  # noqa: F401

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
