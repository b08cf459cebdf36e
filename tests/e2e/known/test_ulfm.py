"""Open bugs that need Open MPI 5, the last of LASTIN_MPI_PREFIXES. `make test-mpi` runs them."""

import contextlib
import subprocess

from known_issues import CONTROL, known_issue, promised
from model_jobs import MODELS, Job
from test_mpi_neighbours import LIBRARIES


@known_issue("death-in-finalize-prints-errors")
def test_a_death_while_the_others_finalize_brings_no_errors_from_lastins_calls(lastin):
    mpi, program = LIBRARIES[-1], lastin.folder / "program"
    subprocess.run([mpi.tool.format("mpicc"), f"-DCONTROL={CONTROL}",
                    MODELS / "dies_beside_finalize.c", "-o", program], check=True)
    job = Job(lastin, [*mpi.launcher(), "--with-ft", "ulfm", "--mca", "pml", "ob1", "--mca", "btl",
                       "self,sm", "-n", 3, program])
    job.has_run()
    with contextlib.suppress(subprocess.TimeoutExpired):  # Such a job may hang, also alone.
        job.process.wait(10)
    with promised():
        assert not [line for line in job.lines() if "NBC" in line]
