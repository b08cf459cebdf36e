// Two parts that work on their own: "ocean" is the first half of the ranks, and "air" the rest.
// Rank R stands still while the file hangR exists.
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>
void read_forcing(char* flag) {
  while (access(flag, F_OK) == 0) usleep(20000);
}
int main(void) {
  int rank, size;
  char flag[20];
  double sum = 0;
  MPI_Comm part;
  MPI_Init(0, 0);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  MPI_Comm_split(MPI_COMM_WORLD, 2 * rank < size, rank, &part);
  MPI_Comm_set_name(part, 2 * rank < size ? "ocean" : "air");
  sprintf(flag, "hang%d", rank);
  for (;;) {
    usleep(20000);
    read_forcing(flag);
    MPI_Allreduce(MPI_IN_PLACE, &sum, 1, MPI_DOUBLE, MPI_SUM, part);
  }
}
