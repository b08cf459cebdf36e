// In step 50, an OpenMP thread of rank 1 waits for ever.
#include <omp.h>

#include "sleeping.h"

static void read_tile(void) {
  for (;;) nap(20000);
}

int main(int argc, char** argv) {
  INIT();
  for (int step = 1;; ++step) {
#pragma omp parallel num_threads(2)
    {
      nap(10000);
      if (step == 50 && rank == 1 && omp_get_thread_num() == !CONTROL) read_tile();
    }
    MPI_Allreduce(&one, &sum, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
  }
}
