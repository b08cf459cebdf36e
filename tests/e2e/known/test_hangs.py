"""Open bugs in which a hang is not told, or lacks its culprit."""

import pytest

from bench.mpi.jobs import OPENMPI
from conftest import wait_until
from known_issues import known_issue, promised
from model_jobs import YIELDING, Job, hang, model, own_cache, ring, steps  # noqa: F401
from perf_sites import site  # noqa: F401


def hang_of_over(lastin, job, length_s):
    """In the step that never ends."""
    job.says("step 20")
    return wait_until(lambda: (one := hang(lastin)) and one["duration_ns"] > length_s * 1e9 and one,
                      60, "a hang in status")


@known_issue("late-handler-is-not-named")
def test_a_rank_that_freezes_in_a_handler_late_in_its_call_is_named(lastin, model):
    told = hang_of_over(lastin, ring(lastin, 2, model("odd_hangs"), "late-handler"), 3)
    with promised():
        assert told["held_up_by"] == "1"


@known_issue("spinning-handler-is-not-named")
@pytest.mark.parametrize("site", ["none"], indirect=True)
def test_a_rank_that_spins_in_a_handler_is_named_without_perf_events(lastin, model, site):
    job = ring(lastin, 2, *site.prefix, model("odd_hangs"), "spinning-handler")
    told = hang_of_over(lastin, job, 2)
    with promised():
        assert told["held_up_by"] == "1"


@known_issue("handlers-call-hides-a-hang")
def test_a_rank_whose_handler_has_called_mpi_still_waits(lastin, model):
    job = ring(lastin, 2, model("polling_handler"))
    job.says("step 20")
    job.has_run()
    with promised():
        wait_until(lambda: (one := hang(lastin)) and one["held_up_by"] == "1", 6, "its culprit")


@known_issue("second-death-is-not-named")
def test_ranks_that_die_a_second_apart_both_hold_the_job_up(lastin, model):
    job = Job(lastin, [*OPENMPI.launcher(), *YIELDING, "--enable-recovery", "-n", 4,
                       model("odd_hangs"), "deaths"], ["--transport", "udp"])
    told = hang_of_over(lastin, job, 5)
    with promised():
        assert told["held_up_by"] == "1,3"


@known_issue("busy-helper-hides-a-hang")
def test_a_hang_is_told_though_a_helper_thread_makes_more_collectives(lastin, model):
    job = ring(lastin, 2, model("odd_hangs"), "monitored")
    job.says("step 20")
    job.has_run()
    with promised():
        wait_until(lambda: hang(lastin), 6, "a hang in status")


@known_issue("hang-leaves-a-whole-step-pending")
def test_the_step_before_a_live_hang_is_saved(lastin, model):
    hang_of_over(lastin, ring(lastin, 2, model("odd_hangs"), "plain"), 3)
    found = steps(lastin)
    with promised():
        assert 19 in found
