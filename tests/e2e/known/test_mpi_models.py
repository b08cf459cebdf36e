"""Open bugs in the causes and steps of small MPI models with known delays."""

from statistics import median

from known_issues import CONTROL, known_issue, promised
from model_jobs import charged, line_of, model, own_cache, ring, steps  # noqa: F401


def median_ms(found, numbers, **wanted):
    """Over those steps, of the excess of the ops that fit."""
    return median(charged(found[number]["causes"], "excess_ns", kind="op", **wanted)
                  for number in numbers) / 1e6


@known_issue("coupled-delay-blames-the-waiter")
def test_a_delay_early_in_a_coupling_interval_is_the_waiting_steps_cause(lastin, model):
    ring(lastin, 4, model("late_in_the_interval")).finish()
    late_ms = median_ms(steps(lastin, "--component", "ocn"), range(28, 113, 12), node=3,
                        scope="node")
    with promised():
        assert late_ms > 20  # Of about 40.


@known_issue("diagnostics-window-shifts-steps")
def test_a_delay_in_an_averaging_window_is_in_its_own_step(lastin, model):
    ring(lastin, 2, model("averaging_window")).finish()
    found = steps(lastin, "--step-at", f"main:{line_of('averaging_window', 'step <= 60)') + 1}")
    assert len(found) == 100
    with promised():
        assert found[50]["duration_ns"] > 500e6


@known_issue("delay-of-all-goes-to-the-lagging-rank")
def test_a_rank_that_lags_is_not_charged_what_all_lost(lastin, model):
    ring(lastin, 4, model("lagging_rank")).finish()
    common_ms = median_ms(steps(lastin), range(40, 101, 10), scope="all")
    with promised():
        assert common_ms > 10  # Of 20.


@known_issue("two-periods-hide-a-delay")
def test_a_short_step_among_work_of_two_periods_has_its_cause(lastin, model):
    ring(lastin, 2, model("two_periods")).finish()
    late_ms = median_ms(steps(lastin), range(49, 110, 12), node=1, scope="node")
    with promised():
        assert late_ms > 15  # Of 30.


@known_issue("slow-row-is-put-on-all")
def test_a_slow_row_of_a_grid_is_charged(lastin, model):
    ring(lastin, 4, model("slow_row")).finish()
    own_ms = median_ms(steps(lastin), range(40, 121, 20), scope="node")
    with promised():
        assert own_ms > 50  # Of 100.


@known_issue("restart-of-all-is-put-on-the-writer")
def test_the_writer_is_not_charged_the_restart_file_of_all(lastin, model):
    ring(lastin, 4, model("history_and_restart")).finish()
    numbers = [number + 5 * CONTROL for number in (50, 70, 90)]
    common_ms = median_ms(steps(lastin), numbers, scope="all")
    with promised():
        assert common_ms > 200  # Of 300.


@known_issue("profile-takes-a-solvers-first-turn-for-all")
def test_a_solvers_first_iteration_has_its_share_of_the_profile(lastin, model):
    ring(lastin, 3, model("short_solver")).finish()
    rows = [row for row in lastin.json("profile", "--limit", 100) if row["kind"] == "op"]
    before, inside = (line_of("short_solver", mark) for mark in ("Before the", "In the"))
    first_ns, later_ns = (
        sum(row["path_ns"] for row in rows if row["op"].startswith(f"main:{line}-{inside - 1} "))
        for line in (before, inside))
    assert first_ns + later_ns > 0
    with promised():
        assert first_ns < 0.38 * (first_ns + later_ns)  # It is a quarter.
