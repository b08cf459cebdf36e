"""Wrong answers from the reading commands, the HTTP API and the viewer, on whole records."""

import pytest

from known_issues import known_issue, promised
from mpi_programs import build  # noqa: F401
from run_shapes import model  # noqa: F401


@known_issue("step-at-usual-from-the-end")
def test_step_at_holds_early_steps_against_early_steps(lastin, model):
    lastin.run(*model("slows_down"))
    [found] = lastin.json("why", "step", 10)
    [named] = lastin.json("why", "step", 10, "--step-at", "cfl_check")
    assert named["generations"] == found["generations"]
    with promised():
        assert named["usual_ns"] == pytest.approx(found["usual_ns"], rel=0.5)


@known_issue("step-at-takes-the-set-up")
def test_step_at_finds_the_loop_on_a_part_of_the_ranks(lastin, model):
    lastin.run(*model("output_rank", ranks=3))
    assert lastin.json("why", "step", 50)[0]["state"] == "saved"
    [named] = lastin.json("why", "step", 50, "--step-at", "cfl_check")
    with promised():
        assert named["state"] == "saved"
