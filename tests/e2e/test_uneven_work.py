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
