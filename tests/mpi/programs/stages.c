/* At each stage the ranks make a file at-STAGE, and wait while there is one named hold-STAGE. The
   last rank ends with status 3. With the argument `adopts`, ranks adopt orphans and wait for all.
 */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

static void pause_at(const char* stage) {
  char name[32];
  snprintf(name, sizeof name, "at-%s", stage);
  fclose(fopen(name, "w"));
  snprintf(name, sizeof name, "hold-%s", stage);
  while (access(name, F_OK) == 0) usleep(20000);
}

int main(int count, char** words) {
  const int adopts = count > 1 && strcmp(words[1], "adopts") == 0;
  int rank, size, sum = 0;
  if (adopts) prctl(PR_SET_CHILD_SUBREAPER, 1);
  pause_at("start");
  MPI_Init(&count, &words);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  while (adopts && wait(NULL) > 0) ++sum;
  /* It would take any message of lastin's. */
  if (rank > 0)
    MPI_Recv(&sum, 1, MPI_INT, MPI_ANY_SOURCE, MPI_ANY_TAG, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  sum += rank + 1;
  if (rank + 1 < size) MPI_Send(&sum, 1, MPI_INT, rank + 1, 0, MPI_COMM_WORLD);
  for (int step = 0; step < 5; ++step) MPI_Barrier(MPI_COMM_WORLD);
  pause_at("finalize");
  MPI_Finalize();
  pause_at("exit");
  if (rank + 1 < size) return 0;
  printf("sum %d\n", sum);
  return 3;
}
