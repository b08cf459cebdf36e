"""Open bugs in which a ranking, gain or comparison disagrees with the run or with another."""

from known_issues import CONTROL, known_issue, promised
from model_jobs import (charged, coupled, line_of, model, own_cache, record,  # noqa: F401
                        runtime_model, steps)


def by_rank(lastin, run="a"):
    return lastin.json("top", "--by", "rank", "--run", run)


def gain_ms(lastin, rank):
    return charged(by_rank(lastin), "gain_ns", node=rank) / 1e6


@known_issue("balanced-rank-has-a-large-gain")
def test_a_rank_that_makes_up_for_a_slow_op_has_no_large_gain(lastin, model):
    program = model("balanced_rank_has_a_large_gain")
    [whole_ms] = record(lastin, 4, program, 12, 20 if CONTROL else 12.5)
    true_ms = whole_ms - record(lastin, 4, program, 4, 12.5, run="mended")[0]
    said_ms = gain_ms(lastin, 1)
    with promised():
        assert abs(said_ms - true_ms) < max(true_ms / 4, whole_ms / 10)


@known_issue("stray-delays-hide-the-rival")
def test_stray_delays_do_not_hide_that_another_rank_is_close_behind(lastin, model):
    program = model("stray_delays_hide_the_rival")
    [whole_ms] = record(lastin, 4, program, 1)
    true_ms = whole_ms - record(lastin, 4, program, 0.46, run="mended")[0]
    said_ms = gain_ms(lastin, 1)
    with promised():
        assert abs(said_ms - true_ms) < 0.15 * whole_ms


@known_issue("wrong-component-sets-the-pace")
def test_of_components_in_turns_the_one_with_more_work_sets_the_pace(lastin, model):
    ocean_steps = 1 if CONTROL else 2  # In a turn, which has 9 ms of ocean and 12 of air.
    record(lastin, 4, model("wrong_component_sets_the_pace"), ocean_steps, 9 / ocean_steps, 6, 2)
    gains = {row["component"]: row["gain_ns"]
             for row in lastin.json("profile", "--by", "component")}
    with promised():
        assert gains["air"] > max(gains["ocean"], 0.75 * 1.2e9)


@known_issue("standing-excess-counts-healthy-time")
def test_a_standing_excess_is_no_more_than_the_work_beyond_the_peers(lastin, model):
    printed = record(lastin, 4, model("standing_excess_counts_healthy_time"))
    work_ms = dict(zip(printed[::2], printed[1::2]))
    said_ms = charged(by_rank(lastin), "all_standing_ns", node=2) / 1e6
    with promised():
        assert said_ms < 1.5 * (work_ms[2] - work_ms[1])


@known_issue("two-spells-read-always-slow")
def test_a_rank_with_two_slow_spells_is_not_always_slow(lastin, model):
    record(lastin, 3, model("two_spells_read_always_slow"))
    [pattern] = [row["pattern"] for row in by_rank(lastin) if row["node"] == 1]
    with promised():
        assert pattern != "always"


@known_issue("node-with-more-ops-is-not-charged")
def test_a_node_with_more_runs_of_an_op_is_charged_them(lastin):
    lastin.run("run", "-n", 4, "--", runtime_model("node_with_more_ops_is_not_charged"), CONTROL)
    top = lastin.json("top", "--by", "node")
    with promised():
        assert charged(top, node=2) > 3.5e9  # Of 5 s.
