"""Steps are the model's, whichever communicators it makes, replaces or leaves out."""

import os

import pytest

from bench.mpi import jobs
from mpi_programs import build, record, sanitizer_options  # noqa: F401
from test_mpi_step_shapes import is_late

STEPS, LATE = 120, 100


def saved_steps(lastin):
    return {step["generation"]: step for step in lastin.json("list", "step")
            if step["state"] == "saved"}


@pytest.mark.parametrize("shape", ["server marked", "side_by_side", "replaced", "rolling",
                                   "rolling marked", "early_checks marked", "checks marked",
                                   "others_mark marked", "overlapping marked",
                                   "others_mark marked udp", "server marked udp", "server udp"])
def test_each_step_is_saved_with_its_own_number(lastin, build, shape):  # noqa: F811
    record(lastin, jobs.OPENMPI, 4, build(jobs.OPENMPI, "step_communicators.c"),
           *shape.removesuffix(" udp").split(),
           env={**os.environ, "LASTIN_TRANSPORT": "udp" if "udp" in shape else "auto"})
    steps = saved_steps(lastin)
    assert list(steps) == [*range(1, STEPS + 1)]
    assert is_late(lastin, steps[LATE], LATE)


@pytest.mark.parametrize("shape", ["coupled", "overlapping"])
def test_steps_that_are_not_the_models_say_so(lastin, build, shape):  # noqa: F811
    record(lastin, jobs.OPENMPI, 4, build(jobs.OPENMPI, "step_communicators.c"), shape)
    steps = saved_steps(lastin)
    assert len(steps) == STEPS or "number_doubt" in steps[len(steps) - 1]
