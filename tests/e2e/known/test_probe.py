"""Open bugs of the MPI probe."""

import contextlib
import subprocess

from bench.mpi.jobs import OPENMPI
from edge_jobs import edges  # noqa: F401
from known_issues import known_issue, promised
from mpi_programs import build, mpirun, record  # noqa: F401
from test_mpi_harmless import build_plain


def status_within(job, limit_s):
    """None if it had to be ended."""
    with contextlib.suppress(subprocess.TimeoutExpired):
        job.wait(timeout=limit_s)
    status = job.poll()
    job.terminate()
    job.wait(timeout=60)
    return status


@known_issue("no-roll-call-hangs")
def test_without_a_roll_call_a_rank_without_the_preload_does_not_hang_the_job(lastin, edges):
    as_by_srun = ["env", "-u", "OMPI_COMM_WORLD_LOCAL_SIZE"]
    job = lastin.start("mpi", "--", *mpirun(
        OPENMPI, 1, *as_by_srun, "LASTIN_JOB_DIR=/proc", "LASTIN_ROLL_CALL=off", edges(), "steps",
        ":", "-n", 1, *as_by_srun, "-u", "LD_PRELOAD", edges(), "steps"))
    status = status_within(job, 12)
    with promised():
        assert status == 0


@known_issue("address-limit-kills-job")
def test_a_program_can_map_all_that_a_large_hard_limit_allows(lastin):
    program = build_plain(lastin.folder / "program", "address_space.c")
    rank = ["env", "MALLOC_ARENA_MAX=1", program, "much"]
    alone_kb = int(lastin.spawn(*mpirun(OPENMPI, 1, *rank)).communicate(timeout=60)[0])
    job = mpirun(OPENMPI, 1, "sh", "-c", f'ulimit -v {alone_kb + 30_000}; exec "$@"', "sh", *rank)
    assert lastin.spawn(*job).wait(timeout=60) == 0
    status = lastin.run("mpi", "--", *job, status=None).returncode
    with promised():
        assert status == 0
