"""Open bugs in the causes and steps of small MPI models with known delays."""

from statistics import median

from known_issues import known_issue, promised
from model_jobs import charged, line_of, model, own_cache, ring, steps  # noqa: F401


def median_ms(found, numbers, **wanted):
    """Over those steps, of the excess of the ops that fit."""
    return median(charged(found[number]["causes"], "excess_ns", kind="op", **wanted)
                  for number in numbers) / 1e6


@known_issue("diagnostics-window-shifts-steps")
def test_a_delay_in_an_averaging_window_is_in_its_own_step(lastin, model):
    ring(lastin, 2, model("averaging_window")).finish()
    found = steps(lastin, "--step-at", f"main:{line_of('averaging_window', 'step <= 60)') + 1}")
    assert len(found) == 100
    with promised():
        assert found[50]["duration_ns"] > 500e6


@known_issue("periodic-work-before-the-last-op-has-no-cause")
def test_periodic_work_of_all_ranks_just_before_the_last_op_is_a_cause(lastin, model):
    ring(lastin, 2, model("uneven_work"), "radiation", 70).finish()
    added_ms = median_ms(steps(lastin), range(30, 70, 5))
    with promised():
        assert added_ms > 12  # Of 24.


@known_issue("two-writers-read-as-all-ranks")
def test_output_of_two_ranks_just_before_the_sum_is_not_put_on_all(lastin, model):
    ring(lastin, 8, model("uneven_work"), "writers", 100).finish()
    common_ms = median_ms(steps(lastin), range(30, 100, 5), scope="all")
    with promised():
        assert common_ms < 20  # Of 40.


@known_issue("rank-with-more-blocks-is-not-charged")
def test_a_rank_that_always_has_more_blocks_is_charged(lastin, model):
    ring(lastin, 4, model("uneven_work"), "blocks", 150).finish()
    lost_ns = charged(lastin.json("top", "--by", "rank"), node=2)
    with promised():
        assert lost_ns > 0.9e9  # Of 1.8 s.


@known_issue("late-diagnostics-take-the-usual-work")
def test_diagnostics_at_a_steps_end_are_not_charged_its_usual_work(lastin, model):
    ring(lastin, 2, model("uneven_work"), "diagnostics", 85).finish()
    added_ms = median_ms(steps(lastin), range(30, 81, 10))
    with promised():
        assert added_ms < 12  # They take 4.


@known_issue("named-steps-count-generations-as-runs")
def test_a_rank_that_is_slow_in_every_named_step_has_them_all_counted(lastin, model):
    ring(lastin, 2, model("uneven_work"), "halos", 250).finish()
    worst = lastin.json("top", "--by", "rank", "--step-at", "MPI_Sendrecv")[0]
    with promised():
        assert worst["steps"] > 125


@known_issue("components-output-loop-blames-a-rank")
def test_output_that_all_of_a_component_write_is_put_on_no_rank(lastin, model):
    ring(lastin, 6, model("component_output")).finish()
    own_ns = [charged(step["causes"], "excess_ns", kind="op", scope="node")
              for step in steps(lastin, "--component", "atm").values()]
    with promised():
        assert sum(one > 60e6 for one in own_ns) < 2  # Of nine outputs of 130 ms.


@known_issue("longer-output-took-more-than-its-step")
def test_output_that_has_grown_takes_no_longer_than_its_step(lastin, model):
    ring(lastin, 2, model("uneven_work"), "fields", 280).finish()
    found = steps(lastin)
    with promised():
        assert all(cause["duration_ns"] < 1.1 * found[number]["duration_ns"]
                   for number in (200, 240) for cause in found[number]["causes"])
