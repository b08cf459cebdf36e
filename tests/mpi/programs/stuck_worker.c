/* In step 20, an OpenMP thread of rank 1 waits for ever. */
#include <mpi.h>
#include <omp.h>
#include <unistd.h>

__attribute__((noinline)) static void read_tile(void) {
  while (access("go", F_OK) != 0) usleep(200000);
}

int main(int argc, char** argv) {
  MPI_Init_thread(&argc, &argv, MPI_THREAD_FUNNELED, &(int){0});
  int rank = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int step = 0;; ++step) {
#pragma omp parallel num_threads(2)
    {
      usleep(2000);
      if (step == 20 && rank == 1 && omp_get_thread_num() == 1) read_tile();
    }
    MPI_Barrier(MPI_COMM_WORLD);
  }
}
