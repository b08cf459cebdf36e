// Rank 0 waits for its log in every step. In a few it also computes more, or reads another file.
#include <fcntl.h>
#include <lastin/regions.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int ask, log_file, forcing;
char byte;
void dynamics(void) {
  for (double end = MPI_Wtime() + 0.005; MPI_Wtime() < end;) {
  }
}
void convection(void) {
  for (double end = MPI_Wtime() + 0.025; MPI_Wtime() < end;) {
  }
}
void sync_log(void) { write(ask, "l", 1), read(log_file, &byte, 1); }
void read_forcing(void) { write(ask, "f", 1), read(forcing, &byte, 1); }

int main(int argc, char** argv) {
  int rank, logs = atoi(argv[1]);
  double sum = 0, log_s[251];
  MPI_Init(0, 0);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  ask = open("ask", O_RDWR), log_file = open("log", O_RDWR), forcing = open("forcing", O_RDWR);
  for (int step = 1; step <= 250; step++) {
    lastin_step(step);
    dynamics();
    double began = MPI_Wtime();
    if (rank == 0 && logs) sync_log();
    log_s[step] = MPI_Wtime() - began;
    if (rank == 0 && step >= 60 && step % 40 == 0) convection();
    if (rank == 0 && step >= 60 && step % 40 == 20) read_forcing();
    MPI_Allreduce(MPI_IN_PLACE, &sum, 1, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
  }
  for (int step = 1; rank == 0 && step <= 250; step++) printf("%f\n", 1e3 * log_s[step]);
  MPI_Finalize();
}
