// A job that takes steps until a test ends it.
#include <mpi.h>
#include <unistd.h>

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  for (;;) {
    usleep(10000);
    MPI_Barrier(MPI_COMM_WORLD);
  }
}
