"""Open bugs in what lastin says about MPI programs."""

import os

from bench.mpi.jobs import OPENMPI
from conftest import LASTIN
from known_issues import known_issue, promised
from mpi_programs import build, mpirun  # noqa: F401


@known_issue("bare-collectives-are-dropped")
def test_ten_million_collectives_a_second_are_saved(lastin, build):  # noqa: F811
    """On one core, so that whatever slows the rank slows its agent too."""
    program = build(OPENMPI, "uneven_models.c", "-fopenmp")
    job = lastin.spawn("taskset", "-c", max(os.sched_getaffinity(0)), LASTIN, "mpi", "--",
                       *mpirun(OPENMPI, 1, program, "bare"))
    job.communicate(timeout=120)
    assert job.returncode == 0
    rows = lastin.json("barriers")
    assert sum(row["saved"] + row["dropped"] for row in rows) >= 5_000_000
    with promised():
        assert sum(row["dropped"] for row in rows) == 0
