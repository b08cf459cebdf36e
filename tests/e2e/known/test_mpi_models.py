"""Open bugs in the causes and steps of small MPI models with known delays."""

from known_issues import known_issue, promised
from model_jobs import charged, line_of, model, own_cache, ring, steps  # noqa: F401


@known_issue("diagnostics-window-shifts-steps")
def test_a_delay_in_an_averaging_window_is_in_its_own_step(lastin, model):
    ring(lastin, 2, model("averaging_window")).finish()
    found = steps(lastin, "--step-at", f"main:{line_of('averaging_window', 'step <= 60)') + 1}")
    assert len(found) == 100
    with promised():
        assert found[50]["duration_ns"] > 500e6


@known_issue("many-fields-took-more-than-their-step")
def test_output_of_many_short_fields_takes_no_longer_than_its_step(lastin, model):
    ring(lastin, 8, model("many_fields")).finish()
    found = steps(lastin).values()
    with promised():
        assert all(cause["duration_ns"] < 1.1 * step["duration_ns"]
                   for step in found for cause in step["causes"])
