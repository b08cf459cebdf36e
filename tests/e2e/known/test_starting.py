"""Open bugs of the launchers and of starting a job."""

import subprocess

from bench.mpi.jobs import OPENMPI
from known_issues import known_issue, promised
from mpi_programs import record

COUNTS_SIGCHLD = """
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
static volatile sig_atomic_t heard;
static void hear(int number) { heard += number == SIGCHLD; }
int main(int argc, char** argv) {
  signal(SIGCHLD, hear);
  MPI_Init(&argc, &argv);
  printf("%d", heard);
  return MPI_Finalize();
}
"""


@known_issue("agents-start-sends-sigchld")
def test_a_program_hears_of_no_child_that_it_did_not_start(lastin):
    program = lastin.folder / "program"
    subprocess.run(["mpicc.openmpi", "-x", "c", "-", "-o", program], input=COUNTS_SIGCHLD,
                   text=True, check=True)
    output = record(lastin, OPENMPI, 1, program).stdout
    with promised():
        assert output == "0"
