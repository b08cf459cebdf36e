"""Steps that a reader names agree with those that were recorded."""

import pytest

from mpi_programs import build, sanitizer_options  # noqa: F401
from run_shapes import model  # noqa: F401


def test_step_at_holds_early_steps_against_early_steps(lastin, model):  # noqa: F811
    lastin.run(*model("slows_down"))
    [found] = lastin.json("why", "step", 10)
    [named] = lastin.json("why", "step", 10, "--step-at", "cfl_check")
    assert named["generations"] == found["generations"]
    assert named["usual_ns"] == pytest.approx(found["usual_ns"], rel=0.5)


def test_step_at_finds_the_loop_on_a_part_of_the_ranks(lastin, model):  # noqa: F811
    lastin.run(*model("output_rank", ranks=3))
    assert lastin.json("why", "step", 50)[0]["state"] == "saved"
    [named] = lastin.json("why", "step", 50, "--step-at", "cfl_check")
    assert named["state"] == "saved"
