// In four steps, rank 0 opens and reads a file, and then computes on it for 60 ms.
#include <fcntl.h>
#include <lastin/regions.h>
#include <mpi.h>
#include <unistd.h>

void compute(double seconds) {
  for (double end = MPI_Wtime() + seconds; MPI_Wtime() < end;) {
  }
}
void read_forcing(const char* path) {
  char byte;
  int file = open(path, O_RDONLY);
  read(file, &byte, 1);
  close(file);
  compute(0.06);
}

int main(int argc, char** argv) {
  int rank, ask = open("ask", O_RDWR);
  double sum = 0;
  MPI_Init(0, 0);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int step = 1; step <= 160; step++) {
    lastin_step(step);
    compute(0.005);
    if (rank == 0 && step >= 60 && step % 30 == 0) write(ask, "f", 1), read_forcing(argv[1]);
    MPI_Allreduce(MPI_IN_PLACE, &sum, 1, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
  }
  MPI_Finalize();
}
