// Each argument is a spell of steps: their count, and then each rank's work in milliseconds.
#include <lastin/regions.h>
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

void physics(double ms) { usleep(1000 * ms); }

int main(int argc, char** argv) {
  int rank, count, step = 0;
  double sum = 0, ms[3];
  MPI_Init(0, 0);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int spell = 1; spell < argc; spell++) {
    sscanf(argv[spell], "%d:%lf,%lf,%lf", &count, ms, ms + 1, ms + 2);
    double began = MPI_Wtime();
    for (int i = 0; i < count; i++) {
      lastin_step(++step);
      physics(ms[rank]);
      MPI_Allreduce(MPI_IN_PLACE, &sum, 1, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
    }
    if (rank == 0)
      printf("steps %d to %d took %.1f ms each\n", step - count + 1, step,
             1e3 * (MPI_Wtime() - began) / count);
  }
  MPI_Finalize();
}
