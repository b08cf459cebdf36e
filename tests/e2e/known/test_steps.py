"""Open bugs in the steps of MPI programs."""

import os

from bench.mpi import jobs
from known_issues import known_issue, promised
from mpi_programs import build, record, sanitizer_options  # noqa: F401


@known_issue("steps-without-a-collective")
def test_steps_that_only_send_messages_are_counted(lastin, build):  # noqa: F811
    record(lastin, jobs.OPENMPI, 2, build(jobs.OPENMPI, "steps.c"), "seldom_agrees")
    steps = lastin.json("list", "step")
    with promised():
        assert len(steps) == 120


@known_issue("final-output-adds-a-step", always=False)
def test_a_final_output_is_no_step_where_steps_send_no_messages(lastin, build):  # noqa: F811
    record(lastin, jobs.OPENMPI, 2, build(jobs.OPENMPI, "endings.c"), "final_output")
    steps = lastin.json("list", "step")
    with promised():
        assert len(steps) == 30


@known_issue("overlapping-communicators-share-the-steps")
def test_steps_on_communicators_that_overlap_are_all_saved(lastin, build):  # noqa: F811
    record(lastin, jobs.OPENMPI, 4, build(jobs.OPENMPI, "step_communicators.c"), "overlapping",
           "marked")
    steps = lastin.json("list", "step")
    with promised():
        assert [step["generation"] for step in steps if step["state"] == "saved"] == [
            *range(1, 121)]


@known_issue("other-components-marks-drop-steps", always=False)
def test_steps_that_another_hosts_component_marks_are_all_saved(lastin, build):  # noqa: F811
    record(lastin, jobs.OPENMPI, 4, build(jobs.OPENMPI, "step_communicators.c"), "others_mark",
           "marked", env={**os.environ, "LASTIN_TRANSPORT": "udp"})
    steps = lastin.json("list", "step")
    with promised():
        assert [step["state"] for step in steps] == ["saved"] * 120
