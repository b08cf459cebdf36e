"""Open bugs of the MPI probe."""

import contextlib
import subprocess

from bench.mpi.jobs import MPICH, OPENMPI
from edge_jobs import edges  # noqa: F401
from known_issues import known_issue, promised
from mpi_programs import build, mpirun, record  # noqa: F401


@known_issue("no-roll-call-hangs")
def test_without_a_roll_call_a_rank_without_the_preload_does_not_hang_the_job(lastin, edges):
    job = lastin.start("mpi", "--", *mpirun(
        OPENMPI, 1, "env", "LASTIN_ROLL_CALL=off", edges(), "steps", ":", "-n", 1,
        "env", "-u", "LD_PRELOAD", edges(), "steps"))
    with contextlib.suppress(subprocess.TimeoutExpired):
        job.wait(timeout=12)
    status = job.poll()
    job.terminate()
    job.wait(timeout=60)
    with promised():
        assert status == 0


@known_issue("sample-cuts-stopped-call", always=False)
def test_a_call_in_which_a_rank_is_stopped_is_not_cut_short(lastin, build):
    cut = record(lastin, MPICH, 1, build(MPICH, "often_stopped.c")).stdout
    with promised():
        assert cut == "0"
