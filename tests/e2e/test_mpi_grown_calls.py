"""A delay has the stack of the routine that grew, and not of the others in its op."""

import pytest

from bench.mpi.jobs import OPENMPI
from mpi_programs import record, sanitizer_options, saved  # noqa: F401
from test_mpi_harmless import build_plain

ROUTINES = {"refine", "radiation", "physics", "dynamics"}


def routines(lastin, scope):
    """Of the largest cause of that scope in each late step, if that ran and has a stack."""
    found = []
    for one in saved(lastin)[30::10]:
        causes = [cause for cause in one["causes"]
                  if (cause["kind"], cause["scope"], cause["state"]) == ("op", scope, "running")]
        for cause in causes[:1]:
            found += ROUTINES & {frame["function"] for frame in cause["stack"]}
    return found


def run(lastin, case):
    record(lastin, OPENMPI, 2, build_plain(lastin.folder / "model", "one_long_op.c"), case)


def is_mostly(found, routine):
    return 2 * found.count(routine) > len(found)


@pytest.mark.parametrize("case, routine", [("middle", "refine"), ("last", "dynamics")])
def test_a_delay_between_or_in_the_usual_work_of_a_long_op(lastin, case, routine):
    run(lastin, case)
    assert is_mostly(routines(lastin, "node"), routine)


def test_a_delay_after_all_ranks_radiation(lastin):
    run(lastin, "radiation")
    assert is_mostly(routines(lastin, "node"), "dynamics")
    assert is_mostly(routines(lastin, "all"), "radiation")
