"""Open bugs of the MPI probe."""

import contextlib
import struct
import subprocess

from bench.mpi.jobs import MPICH, OPENMPI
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
    job = lastin.start("mpi", "--", *mpirun(
        OPENMPI, 1, "env", "LASTIN_ROLL_CALL=off", edges(), "steps", ":", "-n", 1,
        "env", "-u", "LD_PRELOAD", edges(), "steps"))
    status = status_within(job, 12)
    with promised():
        assert status == 0


@known_issue("loader-lock-deadlock", always=False)
def test_a_call_from_a_patched_library_does_not_wait_for_the_loaders_lock(lastin):
    """Such a library is looked up as all are before glibc 2.35."""
    library = build_plain(lastin.folder / "libtask.so", "own_habits.c", "-D_GNU_SOURCE", "-shared",
                          "-fPIC")
    program = lastin.folder / "task"
    subprocess.run([OPENMPI.tool("mpicc"), library, "-o", program], check=True)
    image = bytearray(library.read_bytes())
    headers, = struct.unpack_from("Q", image, 32)
    size, count = struct.unpack_from("HH", image, 54)
    struct.pack_into("Q", image, 32, len(image))
    library.write_bytes(image + image[headers:headers + size * count])
    command = mpirun(OPENMPI, 1, program, "loaders_lock")
    assert lastin.spawn(*command).wait(timeout=60) == 0
    status = status_within(lastin.start("mpi", "--", *command), 6)
    with promised():
        assert status == 0


