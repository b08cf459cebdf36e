"""Open bugs in the causes and steps of small MPI models with known delays."""

from statistics import median

from known_issues import known_issue, promised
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
