"""Causes in small MPI models whose ranks or steps differ, where the simulator cannot show them."""

from statistics import median

from model_jobs import charged, model, own_cache, ring, steps  # noqa: F401


def median_ms(found, numbers, **wanted):
    """Over those steps, of the excess of the ops that fit."""
    return median(charged(found[number]["causes"], "excess_ns", kind="op", **wanted)
                  for number in numbers) / 1e6


def test_periodic_work_of_all_ranks_just_before_the_last_op_is_a_cause(lastin, model):
    """The last op has one name, whichever exchange it follows."""
    ring(lastin, 2, model("uneven_work"), "radiation", 70).finish()
    assert median_ms(steps(lastin), range(30, 70, 5), scope="all") > 12  # Of 24.


def test_a_rank_that_always_has_more_blocks_is_charged(lastin, model):
    ring(lastin, 4, model("uneven_work"), "blocks", 100).finish()
    assert charged(lastin.json("top", "--by", "rank"), node=2) > 0.6e9  # Of 1.2 s.


def test_a_rank_that_naps_while_it_waits_is_not_taken_for_paused(lastin, model):
    ring(lastin, 4, model("napping_waits")).finish()
    assert median_ms(steps(lastin), range(50, 121, 10), scope="node", node=1) > 40  # Of 60.


def test_a_request_of_the_programs_own_beside_a_halo_is_its_ranks_time(lastin, model):
    ring(lastin, 2, model("request_beside_halo")).finish()
    assert median_ms(steps(lastin), range(50, 101, 10), scope="node", node=1) > 30  # Of 60.
