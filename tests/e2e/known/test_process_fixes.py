"""Open bugs in what is kept of a job that a rank ends."""

from conftest import wait_until
from known_issues import CONTROL, known_issue, promised
from model_jobs import model, own_cache, ring  # noqa: F401


@known_issue("abort-keeps-a-hang-that-was-over")
def test_an_abort_after_a_slow_step_keeps_no_hang(lastin, model):
    job = ring(lastin, 3, model("abort_keeps_a_hang_that_was_over"), 200 if CONTROL else 0)
    assert job.process.wait(60) == 3
    wait_until(lambda: lastin.json("runs")[0]["state"] != "open", 60, "the run's end")
    kept = lastin.json("runs")[0].get("hang")
    with promised():
        assert not kept
