"""Open bugs in the steps of MPI programs."""

from bench.mpi import jobs
from known_issues import known_issue, promised
from mpi_programs import build, record, sanitizer_options  # noqa: F401


@known_issue("steps-without-a-collective")
def test_steps_that_only_send_messages_are_counted(lastin, build):  # noqa: F811
    record(lastin, jobs.OPENMPI, 2, build(jobs.OPENMPI, "steps.c"), "seldom_agrees")
    steps = lastin.json("list", "step")
    with promised():
        assert len(steps) == 120
